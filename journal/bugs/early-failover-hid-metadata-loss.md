# A failover before the first chunk server connected hid a loss of metadata

**Found by** an independent, model-run test of the operator's tools, by reading the cause of
[failover-forgot-metadata-loss.md](failover-forgot-metadata-loss.md). A leader on old directories issued the lost ids again while no chunk
server was connected, and the leader changed. No alert followed. Even after an alert, `accept-metadata-loss` deleted the replicas whose ids
the old log had issued and deleted again.

**Cause.** The evidence was relative to the start of the current term, and every issued id without an inode counted as a deleted file.

**Fix.** A leader that applies edits before any chunk server has connected logs the start of its term as a `LossCheck`, and later leaders
compare with that. No chunk server gets a command or a chunk until the check is removed, so it cannot cause a false alert. Raising the
generation keeps the ids since the check as a range, whose replicas are kept as unknown ones.

**Cost.** One edit and two image fields in log version 5; an earlier version has no check. After edits without any chunk server, writes and
commands wait for one more edit. For the replicas of a deleted file in a reissued range, see
[reissued-ids-leaked-replicas.md](reissued-ids-leaked-replicas.md).

**Limit.** A chunk server that knew nothing of the lost edits ended the check; see
[stale-server-ended-loss-check.md](stale-server-ended-loss-check.md).

**Tests.** `MetadataLossTest.keepsReplicaWithReissuedIdAcrossFailoverAndAcceptedLoss` and `intactLogEndsItsCheckBeforeChunkServerGetsPosition`.
