# One stale chunk server ended the check for lost metadata

**Found by** an independent, model-run test of the operator's tools. The metadata servers started from old directories, and the only connected
chunk server had been down since before the copy. Clients issued and deleted the lost ids again. After a failover no alert followed, and all 18
replicas of the lost files were deleted. Without a failover, `accept-metadata-loss` deleted them.

**Cause.** The first contact of any chunk server prevented or removed the one `LossCheck`, so later leaders had no start to compare the
other servers with, and raising the generation recorded no reissued range.

**Fix.** At a term's first edit, the leader logs a check for each registered server that is not connected. The check stays until
that server connects without evidence or loses its registration. Until then that server alone gets no command and no chunk, so the check
cannot cause a false alert. The reissued range begins at the oldest check.

**Cost.** One edit and one image field in log version 5. A server that was absent at the start of a term is used about 100 ms and one edit
later. A server that is declared dead keeps its check, so a later accepted loss keeps the ids since its absence as reissued. For the replicas of those
files, see [reissued-ids-leaked-replicas.md](reissued-ids-leaked-replicas.md).

Dead and unregistered servers are in [unregistered-server-hid-metadata-loss.md](unregistered-server-hid-metadata-loss.md).

**Tests.** `MetadataLossTest.keepsReplicaOfRegisteredServerThatConnectsAfterUninvolvedOne` and `intactLogEndsCheckOfAbsentServerBeforeItGetsPosition`.
