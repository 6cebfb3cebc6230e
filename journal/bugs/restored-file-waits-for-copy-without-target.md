# A restored file stays in recovery although each packet is intact somewhere

**Found by** an independent, model-run test of restores with random damage, on real processes, in 5 to 7 of 100 files. One of three servers was down at the close, so its replica is unsealed.
Both sealed replicas have a damaged index and a damaged last packet, which the unsealed one holds. No byte is lost: `accept-data-loss` closes the file with all of them.

**Cause.** Without an index a sealed replica ends at its last intact packet, so nothing proves that the lost log showed the packet after it. `FileRecovery.replicateExtents` therefore requires a second holder.
The copy could not replace a sealed replica, and with three servers it had no other target.

**Fix.** If one unsealed replica has the whole extent, its copy may displace a corrupt sealed one. That stays as a duplicate until the chunk has three current replicas.
A close without the copy was rejected, because it could show unacknowledged bytes that one disk holds.

**Cost.** None.

**Limit.** If the unsealed replica is damaged too, the copy would have to merge sources of two versions. The file still waits for `accept-data-loss` then.

**Test.** `RestoreTest.recoversLastPacketFromAnUnsealedReplicaIfTheSealedOnesLackTheirIndex`.
