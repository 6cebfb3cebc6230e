# A leader in `metadata_loss` overwrote the newest directories, and wrote backups

**Found by** an independent, model-run test of the operator's tools. All servers had started from old copies. The newest
directories were put back one at a time, as the alert suggested, and the stale leader truncated each. `admin backup` also
succeeded at such a leader, and replaced the only complete backup.

**Cause.** The finding stopped service and commands, but neither Raft's replication nor a backup with the root token.

**Fix.** The leader tells its followers of the loss, and each stores the marker `raft/lost-entries` with its log. A starting
member with a longer log and no marker ignores the answers of marked members, so its gate stays closed, with an alert, until
they are replaced or the loss is accepted. A leader that refuses service refuses a backup too.

**Cost.** Two wire fields and an empty file, which earlier releases ignore. The marker is written about 2 s after a chunk server has
revealed the loss. Without any chunk server, nothing reveals it.

**Tests.** `RolledBackMemberTest.newestDirectoriesCanBePutBackOneAtATime`, and the backup in
`restoredMetadataWaitsForAcceptanceAndKeepsUnknownReplicasUntilTheyAreDeleted`.
