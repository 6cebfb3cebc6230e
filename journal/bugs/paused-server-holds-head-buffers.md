# A paused server delayed the other writers of a head for 4 s

**Found by** a model-run review of the chunk server, and reproduced in simulated time with a buffer limit of 300 KB. It was not run on real processes.

**Cause.** A head keeps packets until the whole pipeline has acknowledged them, and stops reading from all writers above 128 MiB.
Packets that wait for a paused server count until their writers leave, or until 4 s of silence end their streams.

**Fix.** If writers are paused and none has had an acknowledgement for 0.5 s, the streams that wait only for the next server stop counting until their next
acknowledgement. A saturated cluster still acknowledges packets, so it does not trigger that. The exemption ends at 1.5 times the limit, which keeps the server below
the hard limit at which it fails the streams of other servers.

**Cost.** The buffers can reach 320 MiB for the 4 s. The other writers still wait for up to 1 s. An acknowledgement sets one more flag.

**Still open** if more than about 300 MiB wait for the paused server, which takes 38 writers with full windows on one pair of servers. No byte is lost and no flush fails:
the waiting writers hedge to another pipeline. Pausing only the writers of that pipeline needs flow control per stream, because a client's streams share a connection.

**Tests.** `PipelineTest.servesOtherPipelinesWhileDownstreamServerIsPaused`, and the expected failure `servesOtherPipelinesWhileManyBytesWaitForPausedServer`.
