# The answer to an earlier sealed query counted for a query with a probe

**Found by** a model's reading of the recovery, and reproduced in the simulator, on both stores. It was not run on real processes.

**Symptom.** After a restore, `accept-data-loss` closed a file at 30,000 bytes, although its damaged sealed replicas together held 60,032. The
holder of a short packet between two damaged ones had a slow disk.

**Cause.** The slow holder got the first query twice. Its first answer made the leader ask again with a probe offset, and its second answer,
which lacked the short packet, counted as the answer to that query until the real one arrived.

**Fix.** An answer repeats the probe offsets of its command, and the leader ignores one that lacks an offset of the current query.
`SealedFlushPointSearch` needs no such check, because it ends only when the answers cover the chunk.

**Cost.** One more field in `FenceResult`. A server of an earlier release neither probes nor repeats the offsets, and its answer counts as before.

**Test.** `RestoreTest.acceptedLossWaitsForTheAnswerToAProbe` failed before.
