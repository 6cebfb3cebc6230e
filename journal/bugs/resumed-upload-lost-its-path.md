# An upload that was resumed by an unnormalized path could not be resumed again

**Found by** a model-run review of the code. After a resumption as `//camera/a.ts`, the next interruption put the upload into
the trash under that spelling. Lookups use the normalized path, so the upload was reported as missing.

**Cause.** A create normalizes the path that it stores in the lease, and a resumption did not.

**Fix.** A resumption keeps the name of the trash entry.

**Cost.** The rule needs log entry version 5, so it applies once all metadata servers are upgraded.

**Test.** `UploadEditorTest.uploadThatWasResumedByAnUnnormalizedPathCanBeResumedAgain`.
