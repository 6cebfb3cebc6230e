# A second restore misses the replicas that the first one sealed at a lower version (open)

**Found by** an independent, model-run test of restores, on real processes. A member was down during a file's lease recovery, and the last packet was then damaged on both sealed replicas.
A restore of an earlier backup rebuilt three intact replicas at the writer's version. After a second restore of that backup the file waited with `recovery_data_missing`, and
`accept-data-loss` closed it at 0 bytes. After a restore of a later backup instead, its last packet was unreadable.

**Cause.** The corrupt replicas have the recovery's higher version, and stay on disk as duplicates. `RestoredChunks` selects the greatest version, for which their servers answer no query.
`PartialReplicas` accepts no sealed replica of another version as a source.

**A failed attempt.** The recovery ignored a corrupt duplicate beside a sealed replica of the same lease, and the finder's file closed with all its bytes. Another independent test then showed
that a server reports every sealed duplicate as corrupt, also an intact and longer one. After an accepted loss in the first restore, the second closed the file at 1,000 of 3,000 bytes without
an alert, where it had waited. One flipped bit in a rebuilt replica also brought the wait back. The change was undone, because a wait is better than a wrong length.

**What is left to try.** A sealed query could reach a duplicate of the same lease, so that the leader compares the extents of both versions.
[Another change that widened the bug](restored-file-waits-for-copy-without-target.md) was undone too.

**Tests.** `RestoreTest.secondRestoreFindsReplicasThatTheFirstSealedAtALowerVersion` and `laterBackupFindsReplicasThatARestoreSealedAtALowerVersion`, both expected failures.
