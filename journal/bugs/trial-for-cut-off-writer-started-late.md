# The trial for a writer without chunk servers started late

**Found by** an independent, model-run test of the ingest servers. It is the remainder of [an earlier fix](feeds-stayed-on-or-moved-to-failed-servers.md).

**Symptom.** A server that reached no chunk server and then lost its disk lost 10 s of a feed, where 5 s and a group of pictures are promised.

**Cause.** Another receiver connected only after the state `cluster_slow`, which takes 5 s, had lasted for 3 s.

**Fix.** Each heartbeat states for how long the server's uploads have all stalled. At 2.5 s its feeds get a trial on a server whose own stall is below 1 s. The time without a leader and the 3 s after it do not count.
The writer changes no sooner than before.

**Cost.** A stall of 2.5 s that idle servers cannot share opens a second connection to each camera, and stores some seconds twice.

**Tests.** `FailoverLossTest.destroyedServerWithoutChunkServersLosesAtMostFiveSeconds` and `ServerHealthTest.shortOutageOfChunkServersStartsNoTrialOnServersThatShareIt`.
