# A legal hold ended a live resumable upload

**Found by** an independent, model-run test of holds. An upload that declared its length before its last request got 403 for good.

**Cause.** The leader recorded a length only when an upload was resumed, so the gateway aborted and resumed the file. A hold refuses
a resumption.

**Fix.** The edit `DeclareUploadLength` records the length and keeps the lease. It needs log entry version 5, and saves a lease recovery.

**Test.** `ResumableUploadTest.declaringTheLengthUnderHoldKeepsTheUploadOpen` failed before.
