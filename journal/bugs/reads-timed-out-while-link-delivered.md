# Reads timed out while the link was delivering

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `get -r` of 8 files on 5 Mbit/s, and `get` on 1 Mbit/s, failed with "did not answer a read in 10000 ms".
- **Cause:** A server reorders the reads that it has at one time. Once any later read was answered, input no longer counted as progress
  for the oldest one. Its failure started the operation timeout, which ended the fetch although other requests were being answered.
- **Fix:** A read times out only if its connection has no input for 10 s, or if a read that was sent at least 5 s later has overtaken it.
  While the client receives other blocks, a fetch waits at its deadline for the requests that it has sent.
- **Result:** Both commands succeed. Hedged reads still waste such a link: it carried 155 MB for 96 MB, and 35 MB for 12 MB.
- **Cost:** In a client with other successful reads, a read of silent servers fails only when its last round has timed out, which
  can be 10 s or more after the operation timeout.
- **Test:** `ReadTimeoutTest`, `ReaderOutageTest#responseInTransitOutlastsOperationTimeoutWhileOtherReadsComplete`.
