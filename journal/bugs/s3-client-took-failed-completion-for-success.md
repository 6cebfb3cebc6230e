# MinIO's client took a failed completion for a success

**Found by** an independent, model-run test of S3 writes. With a chunk server killed, `fput_object` returned normally, and the key did not exist.

**Cause.** A slow completion sends status 200 early, and a failure ended that response normally, with an `Error` element that this client does not read.

**Fix.** The connection is reset after the element, so the body is incomplete for every client. AWS's SDKs, which send `amz-sdk-invocation-id`, are documented to report the element, and get the complete response: with a reset for them too, boto3 showed a closed connection in place of `PreconditionFailed`. The status is sent early only once the transfer has begun, so the checks before it keep their own statuses at any speed.

**Cost.** Another client may report a late failure as a broken connection, and repeat the request before it learns the cause.

**Test.** `S3CopyTest.completionThatFailsAfterItsStatusEndsWithoutItsLastChunk`.
