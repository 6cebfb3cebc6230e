# A backup of old directories replaced a newer backup

Found by reading, and confirmed on real processes.

**Cause.** A leader refused a backup once a chunk server had revealed lost edits. Before any chunk server had connected, it sent the old state, and
`admin backup` replaced the file and exited with 0.

**Fix.** A backup needs a chunk server that has accepted the leader's term. The leader waits 10 s for it. The first fix exempted a log without chunk servers, as
expiry does. An independent, model-run test showed that metadata servers on empty directories then replaced a good backup with an empty one.

**Cost.** A leader that no chunk server has reached writes no backup.

**Test.** `OperatorDecisionTest.backupNeedsChunkServerThatConfirmsLog` and `emptyLogReplacesNoBackup`.

## A stale or new chunk server

**Found by** reading. One server that had stopped before the lost edits, or a newly formatted one, confirmed the old log too.

**Fix.** A backup needs more than half of the servers that were registered at the start of the term (`LogConfirmations`). Dead ones count, because a leader on an old log
declares the absent servers dead by itself. Requiring all was rejected: after a failover, one absent server would prevent every backup.

**Cost.** After a failover, no backup is written while half of the registered servers are down. `remove-server` takes a destroyed one out of the count.

**Limit.** If most servers were down during all the lost edits, and all others are down now, nothing that runs has any evidence of them.

**Tests.** `RestoreTest.backupIsRefusedUntilMostRegisteredServersHaveConfirmedTheLog`, and `backupNeedsChunkServerThatConfirmsLog` on real processes.
