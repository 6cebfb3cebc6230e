# `fsck` reported missing chunks on a healthy cluster

Found by an independent, model-run test of the operator's tools. Beside three uploaders, most `fsck` calls failed, and listed files that had just
been closed.

**Cause.** An unsealed replica counted only if its last report covered the sealed extent. A replica is not reported while its writer fills it, so that
report was the one of its creation until the seal arrived.

**Fix.** `ChunkHolders` counts an undamaged, unsealed replica that has the writer's version, as repair does. A writer seals only what all three
members have acknowledged. The same function no longer counts a damaged or stale replica of an open chunk.

**Cost.** None.

**Test.** `ClusterHealthTest.closedFileIsHealthyBeforeItsReplicasAreSealed`.
