# A seal behind a late fence cut off an acknowledged flush

Found by an independent, model-run test of the recovery, on real processes.

**How it showed.** A flush was committed in one chunk and hedged to the next, which only two servers got. The third member of
the first chunk answered its fence late, so the recovery gave the flush to the second chunk. After the loss of those two
servers' disks the flush was gone, although the third server had never been damaged.

**Cause.** The leader judged the seal from a report that preceded the fence. That report had the writer's version, so the leader expected
the replica to become stale. The fence ran first, and the seal cut the replica. A first fix sent the reported end with the
seal. That left the case in which the outdated report already had the true end, as after a restart.

**Fix.** The seal names the offset up to which the leader has judged the bytes. For a report that does not show a current
replica, that is the end of the chunk. The server reports a longer fenced replica again in place of cutting it.

**Cost.** One more round trip for such a seal. Chunk servers of 0.2.0 ignore the field.

**Test.** `RecoveryDurabilityTest.sealBehindLateFenceDoesNotCutOverlappingReplica`, and the simulator's `P1-redundant-discard`.
