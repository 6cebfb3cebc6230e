# `accept-data-loss` ignored legal holds

**Found by** an independent, model-run reading of the code.

**Symptom.** The command cut a held file at its first gap, which discards the intact bytes after it.

**Cause.** It did not consult the holds.

**Fix.** The command and its preview refuse a held file.

**Cost.** An operator must lift the hold to close such a file.

**Tests.** `RestoreCleanupTest.refusesToAcceptLossOfHeldFile`.
