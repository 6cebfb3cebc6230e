# Recoveries never finished if their copies were slow

Found by an independent, model-run test of the recovery. With `copy.rate=4MiB`, 16 recoveries that each needed one copy were still open after 200 s
and 112 copies.

**Cause.** The leader gave a copy a fixed time, whatever its target's rate and load. It then dropped the result and started another copy beside the
running one, which slowed both.

**Fix.** A heartbeat lists the copies that its server runs, and the leader keeps those beyond their deadline unless the server has a hung disk. A running
copy fails by itself when its sources stop answering. Repair and rebalancing use the same rule.

**Cost.** 8 bytes per running copy in a heartbeat. A chunk server of an earlier release keeps the fixed deadline.

**Test.** `RecoveryCopyTest.doesNotRestartSlowCopyThatMakesProgress`.
