# `fsck` called the intact chunks of a pending salvage missing

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** While a salvage waited, `fsck` reported three missing chunks per recording, and a critical alert claimed single replicas. The documented remedy deletes such a file.

**Cause.** Only unsealed replicas counted for an open chunk. The lost log had sealed the used chunk, and deleted the two unused ones.

**Fix.** For a file in salvage, sealed replicas count too. An open chunk without any replica counts only if no other can hold the flushed bytes.

**Cost.** None.

**Tests.** `PendingSalvageTest.countsReplicasThatWereSealedAfterBackup`.
