# Repeated scans never reached a packet behind 64 MiB of unreadable blocks

**Found by** a model's reading, and reproduced on the simulated disk.

**Cause.** A store remembered 16,384 [failed blocks](scan-skipped-packets-after-bad-blocks.md) for all its replicas. With more, each scan evicted the blocks that the
next one should have tried last, so none got further.

**Fix.** Each unsealed replica remembers its own failed blocks, in groups of 32, and the limit exceeds the largest replica. The sealed replicas of a disk share one
such limit, of 2 GiB.

**Cost.** Up to 6 MiB of heap per disk, and 0.3% of the unreadable ranges of its unsealed replicas.

**Test.** `UnreadableSectorTest.findsSinglePacketInLargeUnreadableReplicaWithRepeatedVerifications`.
