# S3 copies of a file with many capture marks exhausted the gateway's heap

**Found by** an independent, model-run test of the fix that keeps capture times in copies, on real processes. No release had it.

**Symptom.** A token with `record` and `read` wrote a file with a capture time on every small packet. Twelve concurrent copies ended a gateway with a heap of 512 MiB.

**Cause.** A copy decoded the marks of 64 MiB at a time, and a range can have a mark for each byte. A chunk server sent them all in one response, which it counted as 192 KiB.

**Fix.** A response has at most 8,192 marks. Its end offset already tells every client where to continue. A copy holds one response at a time.

**Cost.** A chunk with more marks needs one read of its index for each 8,192. Beside a chunk server of release 0.4.0, a copy still holds the marks of one chunk.

**Test.** `S3CopyTest.copiesManyCaptureMarksInBoundedPages`.
