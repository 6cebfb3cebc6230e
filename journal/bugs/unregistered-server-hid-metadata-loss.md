# A loss went unnoticed if only dead or unregistered chunk servers had seen it

Known as the limit of [the checks per server](stale-server-ended-loss-check.md). The old log issued and deleted the lost ids again, an uninvolved chunk
server connected, and the leader changed. No alert followed, and the lost files' replicas were deleted.

**Cause.** A dead server got no check, and an unregistered one cannot have its own.

**Fix.** A dead server gets a check like any absent one. For the others, the state has a bound that no term moves: only a registered server gets chunks, so an
unregistered one holds no file id that was issued after its removal, or after the start of log version 6 or of the generation. If only such a server shows the loss,
the leader cannot tell where the two logs parted, and logs a check from that bound, so that all those ids count as reissued.

**Cost.** About 20 bytes per removed server, until the generation rises. After an accepted loss that only unregistered servers showed, or with a server that has long
been dead, more deleted files leave [replicas for `delete-unknown-replicas`](reissued-ids-leaked-replicas.md).

**Limit.** The bound needs an old directory from log version 6. A chunk server is told the log position once a second, and writes it every 10 s. Lost edits from the last 11 s before all chunk servers
stopped therefore show only in their replicas: a new file id, a later epoch, or now also a sealed replica of another lease than its chunk. A rename or a delete leaves no
such trace. Detecting those would need a sync on a chunk server before each edit's answer, which would make the chunk servers part of the log's quorum. Without that, every surviving byte is as
in a history without those edits, in which an alert would be false. `ReissuedIdTest.detectsLostRenameOnceChunkServersHaveStoredItsLogPosition` asserts both sides of the 11 s.

"Unless they changed a replica" was too strong. On real processes, a recording added and sealed chunks and closed under a lease that the old log knew, 2 s
before all nodes were killed. No `metadata_loss` followed. The file stayed in recovery with `recovery_data_missing`, so no answer was wrong.

**Tests.** `MetadataLossTest.detectsLossAfterFailoverThatFollowsOnlyUninvolvedChunkServer`, `detectsLossThatOnlyDeadOrRemovedServerShows`, and against a false alert
`removedServerReturnsWithReplicaOfEarlierFileWithoutAlert`. `ReissuedIdTest.keepsLostAppendApartIfEpochIsAheadOfTheClock` needs the evidence of the sealed replica.
