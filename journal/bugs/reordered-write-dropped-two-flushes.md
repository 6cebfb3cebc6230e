# A zeroed sector on all three members dropped two flushes without an alert

**Found by** an independent, model-run test of the [fix for reordered writes](power-loss-with-reordered-write-blocked-recovery.md), on real processes. No release had it. The 29th of 30 flushes had
a zeroed sector on all three servers. The file closed after the 28th, and no alert named it.

**Cause.** A scan counted only the flush points of intact packets, so a hole could hide any number of them.

**Fix.** A damaged packet whose end is known counts with its flag. Any other part of a hole must have the size of full packets, or the recovery waits for an operator.

**Cost.** A power loss of all three members that tears two unacknowledged flushes, or the header of a short packet, needs `accept-data-loss` again. A flush that ends with a full
packet whose header is zeroed on all three is still not counted.

**Test.** `DamagedTailTest.countsFlushPointInHoleOfReorderedWrite`.
