# `trash restore` returned the part of a failed upload

**Found by** an independent, model-run test of the trash. A gateway was killed during a `PUT`, which was repeated, and the complete file
was deleted before the first lease expired.

**Cause.** The part entered the trash last, and a restore by path took the last entry of any cause.

**Fix.** From log entry version 5, a restore by path takes a part only if the path has no other entry. `restore --all` skips parts.
`--id` still reaches them.

**Test.** `UploadEditorTest.restoreByPathPrefersCompleteFileToLaterPartOfUpload` failed before.
