# A second restore misses the replicas that the first one sealed at a lower version (open)

**Found by** an independent, model-run test of restores, on real processes. A member was down during a file's lease recovery, and the last packet was then damaged on both sealed replicas.
A restore of an earlier backup rebuilt three intact replicas at the writer's version. After a second restore of that backup the file waited with `recovery_data_missing`, and
`accept-data-loss` closed it at 0 bytes. After a restore of a later backup instead, its last packet was unreadable.

**Cause,** by reading. The corrupt replicas have the recovery's higher version, and stay on disk. `RestoredChunks` selects the greatest version, and never asks the sealed replicas of a lower one.
`PartialReplicas` accepts no sealed replica of another version as a source.

**Why it stays.** No fix was attempted, for lack of time. A recovery could fall back to the next lower sealed version of the same lease if the answers prove no end.
A [change that widened the bug](restored-file-waits-for-copy-without-target.md) was undone.

**Test.** `RestoreTest.secondRestoreFindsReplicasThatTheFirstSealedAtALowerVersion`, an expected failure.
