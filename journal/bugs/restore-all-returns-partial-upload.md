# `trash restore --all FILE` restored a partial upload

**Found by** an independent, model-run test of [the earlier fix](restore-returns-partial-upload.md).

**Cause.** After skipping every entry, the command called the plain restore to get its error, and that call succeeded.

**Fix.** It fails with its own error if it has skipped an entry and restored none.

**Test.** `GatewayProcessTest.restoreOfAllSkipsAnIncompleteUploadAtThePathItself` failed before.
