# A backup of old directories replaced a newer backup

Found by reading, and confirmed on real processes.

**Cause.** A leader refused a backup once a chunk server had revealed lost edits. Before any chunk server had connected, it sent the old state, and
`admin backup` replaced the file and exited with 0.

**Fix.** A backup needs the same confirmation as expiry: a chunk server has accepted the leader's term, or none is registered. The leader waits 10 s for it.

**Cost.** A leader that no chunk server has reached writes no backup.

**Limit.** A chunk server that stopped before the lost edits confirms the old log too.

**Test.** `OperatorDecisionTest.backupNeedsChunkServerThatConfirmsLog`.
