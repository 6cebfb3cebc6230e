# Copies of last replicas, or a salvage, stopped all feeds

**Found by** independent, model-run tests of repair and of restores. After one of two buildings was declared dead, the other was full in 6 s. The salvage of a file that was open at the backup filled every disk.

**Cause.** Urgent copies were exempt from the headroom, however many there were.

**Fix.** Copies of last replicas leave half of it, and then wait with `last_replicas_wait_for_space`. A salvage leaves all of it. Only the copy that a lease recovery waits for is exempt.

**Cost.** No rule can serve both once the space is gone: such chunks keep one replica, and the feeds have half of the headroom, until an operator adds space.

**Tests.** `UsableSpaceTest.copiesOfLastReplicasLeaveHalfOfTheHeadroom`, `StuckSalvageTest.salvageOfOpenFileLeavesTheHeadroom`.
