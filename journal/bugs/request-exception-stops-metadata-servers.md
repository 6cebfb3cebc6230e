# One S3 request stopped a majority of the metadata servers

**Found by** an independent, model-run test of the gateway. A read-only token signed a request with the year 999,999,999. The leader
exited, the gateway repeated the call at the next leader, and that one exited too.

**Cause.** `Instant.toEpochMilli` threw `ArithmeticException`, which the parser did not expect. Any exception on the loop stops the
server. That is right while a committed edit is applied, and wrong for a request that has changed nothing.

**Fix.** The parser refuses such a time. For the whole kind, `Responses.computeResponse` turns an exception into a logged `IO_ERROR`
for that request while it is authenticated, authorized, validated or read. The client does not repeat that error. Applying an
entry is not covered, and still stops the server. It costs nothing.

**Tests.** `SignedS3RequestTest.refusesExtremeTimesAndValidities` failed before. `ExtremeRequestTest` sends 12,000 requests of every
type with extreme values; it found no other exception, also before the fix.
