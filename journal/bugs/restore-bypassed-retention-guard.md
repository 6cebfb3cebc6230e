# A `write` token restored a directory that has a retention policy

**Found by** an independent, model-run test of the operator's tools. The token interrupted an upload to the path of a deleted directory with a short
period, and then restored that path onto one that was kept forever.

**Cause.** Since log version 5, a restore by path prefers a complete entry to the part of an upload. The guard still checked the newest entry.

**Fix.** From log version 6 on, both use the same lookup. No other code selects an entry by its path.

**Test.** `UploadEditorTest.retentionGuardChecksTheEntryThatARestoreByPathTakes`.
