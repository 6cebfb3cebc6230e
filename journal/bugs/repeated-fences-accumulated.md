# Repeated fences accumulated on a slow chunk server

**Found by** an independent, model-run test with 60 heavily damaged files on overloaded processors: `accept-data-loss` was refused with "have not
answered", and repair stalled for minutes. The accumulation was reproduced in the simulator, on both stores. That load was not run again, so it is
not shown that this was its only cause.

**Symptom.** After a recovery had waited for 5 minutes, a server with a slow disk and a read error still ran about 40 fences of the closed file. The
chunk's seal, deletion and copies waited behind them.

**Cause.** The leader repeats a fence every 3 seconds until it has an answer without a read error. Each repetition entered the chunk's serial queue
and scanned the replica again. The queue grew without bound if a scan took longer than 3 seconds.

**Fix.** A fence is skipped when its turn comes if an equal one from the same connection waits behind it. Dropping the later one instead was
rejected, because its answer must reflect the operations between the two.

**Cost.** None measured. A stuck recovery still scans a replica with a read error every 3 seconds, or continuously if a scan takes longer.

**Test.** `RecoveryDurabilityTest.repeatedFencesDoNotAccumulateOnASlowDisk` failed before.
