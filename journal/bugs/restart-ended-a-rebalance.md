# A restart of a chunk server ended a rebalance early

**Found by** an independent, model-run test of the operator's tools. `rebalance --wait` exited with 0 while the new server had 7 of its 97 replicas.

**Cause.** A rebalance ends after a pass over the chunks that moves nothing. A pass that ran while the only useful target was absent counted, if that server
had returned by its end. A target whose only disk was offline had no space, which ended the rebalance at once.

**Fix.** A pass counts only if every server and disk was available throughout.

An independent, model-run test of that fix found a gap: for up to 5 s a disk fails its checks but is not offline, and its server reports no space. A heartbeat
now says so. Letting the trash's purger wait for such a disk too was undone: the next test showed that errors which take 8 s each then stopped all eviction until
recordings failed. The purger now [counts its last space for 20 s](short-disk-outage-purged-the-trash.md).

**Cost.** A rebalance ends up to `dead.server.timeout` later after a disk has failed.

**Tests.** `RebalanceTest.passWithoutTheTargetDoesNotEndTheRebalance`, `waitsForOfflineDiskOfTheTarget` and `waitsForFailingDiskOfTheTarget`.
