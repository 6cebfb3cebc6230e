# A new leader purged the whole trash and gained no space

**Found by** an independent, model-run test of the trash, on a nearly full cluster after a failover with one silent chunk server.

**Cause.** A leader deletes no replica until its view is complete. The purger saw the same shortage every 3 s and evicted again.

**Fix.** Nothing is evicted for space until replicas can be deleted. It costs nothing, because those evictions freed nothing.

**Test.** `TrashTest.evictsNothingWhileNewLeaderDeletesNoReplica` failed before.
