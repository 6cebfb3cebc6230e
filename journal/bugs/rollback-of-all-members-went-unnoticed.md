# A rollback of all three members shortened a file without an alert

Found by a model-run review of the recovery, and reproduced in the simulator. The writer and its three servers crashed, and the servers returned with
disks from before the last flush. The recovery closed the file without that flush, and raised no alert.

**Cause.** A rolled-back replica looks like a short one, and the recovery compared the answers only with the logged flush point.

**Fix.** Every metadata server keeps the last committed flush point of each head's heartbeats. A recovery that would close a file below it waits with
`recovery_data_missing`, so that an operator can bring back a newer disk or accept the loss.
The heartbeat names the writer's epoch. Without that, a late heartbeat about a flush whose loss an operator had accepted stopped the recovery of the next writer.

**Cost.** Such a file needs `accept-data-loss`. One more column in the heartbeat; a chunk server of 0.2.0 sends none, and its heartbeats prove nothing.

**Limit.** That flush point is only in memory, and is one heartbeat old. A durable record of each flush outside its three replicas would put the leader on the flush path.

**No complete fix exists.** A flush involves the writer and three servers, and must succeed without a leader. If the writer dies and all three disks are rolled back, every
surviving byte is as in a history in which that flush never started, and there the recovery must close the file without an alert. Logging the heartbeats' flush points would carry them
through a restart of all metadata servers, at one edit per open file and period, and would still miss the last period. That was not built: the three replicas are lost, which no promise covers.

**Test.** `RecoveryDurabilityTest.waitsForOperatorIfAllMembersAreRolledBackBelowAReportedFlush` and `lateHeartbeatOfAnEarlierWriterDelaysNoRecovery`. The expected failure
`reportsRollbackOfAllMembersAfterRestartOfAllMetadataServers` shows the limit.
