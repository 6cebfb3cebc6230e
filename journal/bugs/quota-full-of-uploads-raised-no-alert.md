# A quota that uploads had filled raised no alert

**Found by** an independent, model-run test of S3. An abandoned multipart upload made every write fail.

**Cause.** The alert left out the pending bytes that the check counts.

**Fix.** It counts them.

**Cost.** While uploads run, the status hashes the path of each quota.

**Tests.** `UploadQuotaTest.uploadThatFillsTheQuotaRaisesTheAlert`.
