# A second restore missed the replicas that the first one sealed at a lower version (partly open)

**Found by** an independent, model-run test of restores, on real processes. A member was down during a file's lease recovery, and the last packet was then damaged on both sealed replicas.
A restore of an earlier backup rebuilt three intact replicas at the writer's version. After a second restore of that backup the file waited with `recovery_data_missing`, and
`accept-data-loss` closed it at 0 bytes. After a restore of a later backup instead, its last packet was unreadable.

**Cause.** The corrupt replicas have the recovery's higher version, and stay on disk as duplicates. `RestoredChunks` selected the greatest version, for which their servers answer no query.

**Fix.** It ignores a corrupt duplicate beside a sealed replica of the same lease. The finder's script then closed that file with all its bytes.
A [change that widened the bug](restored-file-waits-for-copy-without-target.md) was undone.

**Cost.** None.

**Open.** The later backup lists the higher version, and `PartialReplicas` accepts no sealed replica of another version as a source. A change of that rule
affects every read and repair, and was not attempted.

**Tests.** `RestoreTest.secondRestoreFindsReplicasThatTheFirstSealedAtALowerVersion`, and the expected failure `laterBackupFindsReplicasThatARestoreSealedAtALowerVersion`.
