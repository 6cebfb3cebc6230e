# A zeroed header drops two flushes of exactly 64 KiB without an alert

**Found by** an independent, model-run test of the [count of flushes in a hole](reordered-write-dropped-two-flushes.md), on real processes with the `file` store. Of 30 acknowledged flushes of 65,536 bytes, the 29th had 512 zeros
from its header on, on all three servers. The file closed after the 28th. Flushes of 65,535 bytes raise `recovery_data_missing`.

**Cause.** `PacketScanner` assumes that a full packet without a usable header ends no flush, so the hole looks like one write that a power loss stored out of order. By reading, a longer range of zeros drops more such flushes.

**Still open.** No fix was attempted. The flag is lost with the header. Counting every such packet as a flush would make a recovery wait for an operator after a reordered write of one large flush.
The bug came with [that rule](power-loss-with-reordered-write-blocked-recovery.md), before which such a file waited. The rule stays, because a power loss is within P1, and the same damage on three servers is not.

**Test.** `DamagedTailTest.countsFullFlushWithZeroedHeaderInHoleOfReorderedWrite`, an expected failure.

**Superseded** by [packet version 2](../packet-format.md), which removed these heuristics.
