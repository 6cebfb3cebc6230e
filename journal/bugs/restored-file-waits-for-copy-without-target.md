# A restored file stays in recovery although each packet is intact somewhere

**Found by** an independent, model-run test of restores with random damage, on real processes, in 5 to 7 of 100 files. One of three servers was down at the close, so its replica is unsealed.
Both sealed replicas have a damaged index and a damaged last packet, which the unsealed one holds. No byte is lost: `accept-data-loss` closes the file with all of them.

**Cause.** Without an index a sealed replica ends at its last intact packet, so nothing proves that the lost log showed the packet after it. `FileRecovery.replicateExtents` therefore requires a second holder.
The copy may not replace a sealed replica, and with three servers it has no other target.

**Still open.** No fix was attempted. A close without the copy could show unacknowledged bytes that one disk holds. A copy onto a sealed holder would displace packets that may be the only intact ones,
and would have to merge sources of two versions.

**Test.** `RestoreTest.recoversLastPacketFromAnUnsealedReplicaIfTheSealedOnesLackTheirIndex`, an expected failure.

**A withdrawn fix.** An intact unsealed replica's copy was allowed to displace a corrupt sealed one, which stayed as a duplicate. The test passed. But an independent, model-run test on real processes then
found that [a second restore](second-restore-misses-lower-version.md) lost the chunk, where before it kept every byte. The wait loses nothing, so the change was undone.
That test also showed the wait with a free fourth server, if the unsealed replica is damaged in another packet: a copy takes its sources only from the unsealed replicas.
