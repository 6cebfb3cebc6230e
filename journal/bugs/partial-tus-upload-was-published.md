# One part of a parallel tus upload appeared as the whole file

**Found by** an independent, model-run test with tus-js-client and `parallelUploads: 2`. The client failed, but the path had the first half as a closed file.

**Cause.** The gateway does not offer the extension `concatenation`, which that client does not check. It ignored `Upload-Concat`, so each part was an upload of the path.

**Fix.** A creation with that header gets 400.

**Cost.** None.

**Test.** `ResumableUploadTest.refusesPartOfConcatenatedUpload`.
