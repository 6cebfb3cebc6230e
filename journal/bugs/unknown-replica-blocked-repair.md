# The holder of an unknown replica got no repair copy

**Found** as a lead by an independent, model-run test of restores, and reproduced in the simulator. On three servers a chunk stayed at two replicas, because
the third had a replica with the same chunk id from a lost append.

**Cause.** A server of 0.2.0 deletes the replica that a copy displaces, so the leader sent such a copy only if the replica's report showed a later release. A
full report of sealed replicas does not show that.

**Fix.** The hello says that the server keeps displaced replicas.

**Cost.** One more field.

**Test.** `RestoreTest.copiesChunkToTheHolderOfAnUnknownReplica`, which also restores both backups afterwards.
