# One unauthenticated request cut a gateway off from the leader

**Found by** an independent, model-run test of the gateway. `SignedHeaders` named one header of 8,000 bytes 700 times, in different
letter cases. All downloads then waited for up to 60 s.

**Cause.** The duplicate check compared the names with their case, and the lookup ignored it, so the canonical request had 5.6 MB.
The transport fails a connection that is given an oversized message, and the client sent the call again on each new connection.

**Fix.** Signed header names must be lowercase, as Signature Version 4 requires. The client refuses a request above the leader's limit
of 64 KiB before it sends it, and the leader replaces a response above 4 MiB by a failure of that call. The client builds each request
once more to measure it.

**Tests.** `MetadataAccessTest.oversizedRequestFailsAlone` and
`PipelinedUploadTest.refusesSignedHeadersThatRepeatOneHeaderInOtherLetterCases` failed before.
