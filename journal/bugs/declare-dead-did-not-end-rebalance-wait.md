# `declare-dead` did not end a rebalance's wait for an offline disk

**Found by** a model's reading, and reproduced in the simulator.

**Cause.** Repair stops waiting for an offline disk after `declare-dead`. The rebalancer asked only whether a disk was offline, so `rebalance --wait` went on until
the dead-server timeout.

**Fix.** It asks whether the disk is still awaited. There is no cost.

**Test.** `RebalanceTest.declaringAnOfflineDiskDeadEndsTheWait`.
