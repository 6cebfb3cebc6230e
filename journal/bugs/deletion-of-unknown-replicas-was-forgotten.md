# A change of the leader ended `delete-unknown-replicas`

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** The command succeeded, and most replicas remained if the leader changed a second later.

**Cause.** The order was only in the leader's memory.

**Fix.** It is logged, and holds until no lost replica remains. A pending salvage still stops it.

**Cost.** A server that returns meanwhile has its lost replicas deleted after their salvage, without a second command.

**Tests.** `RestoreCleanupTest.nextLeaderContinuesTheDeletionOfUnknownReplicas`.
