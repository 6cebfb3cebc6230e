# An S3 copy read another object if its source had a space

**Found by** an independent, model-run test that started from public field reports. With `gate 1.ts` and `gate+1.ts`, `s5cmd mv` of the first stored the second's bytes and deleted the first. UploadPartCopy did the same.

**Cause.** `x-amz-copy-source` was decoded as a request's path, which keeps `+`. S3 decodes it as a space there, and s5cmd relies on that.

**Fix.** Both copies decode the header as a form value.

**Cost.** A client that leaves a plus sign unencoded must send `%2B`, as it must to S3.

**Test.** `S3CopyTest.decodesPlusOfSourceAsSpace`.
