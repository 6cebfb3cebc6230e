# A test compared the padding of a slow S3 completion

- **Found by** the full test run on a saturated machine.
- **Symptom.** `S3WriteTest.continuesMultipartUploadAtAnotherGateway` failed because a completion and its retry had different bodies.
- **Cause.** A completion that takes long sends spaces before its result, so that the client does not time out. The test compared them too.
- **Fix.** The three comparisons ignore white space. The results' elements contain none.
- **Test.** That test.
