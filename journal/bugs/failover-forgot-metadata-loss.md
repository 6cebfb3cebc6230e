# A failover ended `metadata_loss`, and the next leader deleted the lost files' replicas

Found by an independent, model-run test of the operator's tools, on real processes. All metadata servers started from old directories, and created
directories before a chunk server connected. The alert appeared. The operator stopped the leader first, and its successor served and deleted every
replica of the newer files.

**Cause.** The evidence is relative to the start of a term, and the finding was only in that leader's memory. The next term began beyond the lost position
and ids. Those ids now belonged to directories, and a replica whose id was issued and names no file counted as deleted.

**Fix.** The leader logs a confirmed loss, and no leader of that log serves until `accept-metadata-loss`. A replica with the id of a directory or a trash
entry is evidence by itself, and is kept as unknown.

**Cost.** One edit and one field in log entry 5 and image 6. While the log has an earlier format, the finding is not logged.

**Limit.** See [early-failover-hid-metadata-loss.md](early-failover-hid-metadata-loss.md).

**Tests.** `MetadataLossTest.nextLeaderKeepsRefusingService` and `detectsAndKeepsReplicaWhoseFileIdWasReissuedToADirectory`.
