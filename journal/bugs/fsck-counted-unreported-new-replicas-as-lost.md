# `fsck` failed on a healthy cluster that was being written to

**Found by** an independent, model-run test of the operator's tools. Under three recorders, 2 of 40 runs reported one
under-replicated chunk.

**Cause.** A writer logs a chunk once its three replicas exist, and that edit can overtake the servers' reports, which are batched
for 10 ms. `fsck` counted only reported replicas. A file that was closed within that time had the same race.

**Fix.** `PendingReports` lists the members that had not reported a chunk when it was logged, and `fsck` counts them. An entry ends
with any report of the chunk, with the connection, or with a heartbeat whose log position has reached the edit, because a
server sends its changes first. A silent or dead server never counts. A grace period would fail on a busy machine, and would
hide real losses.

**Cost.** One lookup per member of a new chunk. A replica that is reported and lost before its chunk is logged counts until that
heartbeat, which takes up to about 2 s. Repair, recovery and maintenance still use reported replicas only.
The leader computes the counts, so a new `fsck` still shows the race against servers of 0.2.0.

**Tests.** `ClusterHealthTest.newChunksAreHealthyBeforeTheirReplicasAreReported` holds the reports back. The two tests named
`newChunkIsUnhealthyOnce...` check the other direction.
