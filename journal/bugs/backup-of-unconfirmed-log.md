# A backup of old directories replaced a newer backup

Found by reading, and confirmed on real processes.

**Cause.** A leader refused a backup once a chunk server had revealed lost edits. Before any chunk server had connected, it sent the old state, and
`admin backup` replaced the file and exited with 0.

**Fix.** A backup needs a chunk server that has accepted the leader's term. The leader waits 10 s for it. The first fix exempted a log without chunk servers, as
expiry does. An independent, model-run test showed that metadata servers on empty directories then replaced a good backup with an empty one.

**Cost.** A leader that no chunk server has reached writes no backup.

**Limit.** A chunk server that stopped before the lost edits confirms the old log too.

**Test.** `OperatorDecisionTest.backupNeedsChunkServerThatConfirmsLog` and `emptyLogReplacesNoBackup`.
