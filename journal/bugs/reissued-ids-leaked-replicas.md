# Deleted files kept their replicas after an accepted metadata loss

**Found by** an independent, model-run test of the operator's tools. One chunk server was dead, and the operator ran `accept-metadata-loss`.
Four files from after that server's death then expired, and all 24 replicas stayed. No alert named them, and `delete-unknown-replicas`
deleted none.

**Cause.** The dead server's loss check put the files' ids in a reissued range, so they did not count as deleted. Their sealed replicas were in
the location table, and the leader counted only tracked replicas as unknown. The table could not tell them from lost ones either, because
any version matched a deleted file.

**Fix.** A deleted file's entry keeps its extents, and so its versions. An epoch derives from the time of its grant, so a replica with the logged
version is the file's own, and the leader deletes it by that version. Any other replica is tracked and counted as unknown. If the entry took
a replica of another version before the loss was known, the leader has its holders report again, and counts them all.
`delete-unknown-replicas` also removes a replica of the current generation whose file id is of an earlier one and has no file.

**Cost.** A deleted file's extents stay in memory until its last replica is removed. In a reissued range, the file's own replicas need
`delete-unknown-replicas` if they are unsealed, stale or corrupt, or if a metadata server restarts between the delete and their removal.

**Limit.** Before log version 5, epochs do not derive from the time. A lost replica with the same id, chunk index and version as one from such a
lease passes for the file's own, and is deleted with the file.

**Tests.** `MetadataLossTest.deletesOwnReplicaOfDeletedFileWithReissuedId`, `countsLostReplicaOfDeletedFileWithReissuedId` and
`deletesUnsealedReplicaOfReissuedIdInCurrentGenerationOnCommand`.
