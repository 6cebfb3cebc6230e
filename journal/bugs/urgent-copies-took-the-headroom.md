# Copies of last replicas, or a salvage, stopped all feeds

**Found by** independent, model-run tests of repair and of restores. After one of two buildings was declared dead, the other was full in 6 s. The salvage of a file that was open at the backup filled every disk.

**Cause.** Urgent copies were exempt from the headroom, however many there were.

**Fix.** Copies of last replicas leave half of it, or as much of it as the feeds write in ten minutes, and then wait with `last_replicas_wait_for_space`. A salvage leaves all of it. Only the copy that a lease recovery waits for is exempt. With half alone, the feeds of the first reproduction still failed after 30 s, because its disks are small for their rate.

**Cost.** No rule can serve both once the space is gone: such chunks keep one replica, and the feeds have half of the headroom, until an operator adds space.

**Tests.** `UsableSpaceTest.copiesOfLastReplicasLeaveHalfOfTheHeadroom` and `…LeaveFastFeedsTheWholeHeadroom`, `StuckSalvageTest.salvageOfOpenFileLeavesTheHeadroom`.
