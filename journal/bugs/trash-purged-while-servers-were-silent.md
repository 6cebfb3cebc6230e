# A nearly full cluster purged its whole trash while chunk servers were silent

**Found by** an independent, model-run test of the operator's tools. With one or all of three chunk servers paused for 60 s, all 120
entries were evicted. Without the pause, 112 stayed.

**Cause.** A silent server counts with its last report, which no eviction changes. The purger saw the same shortage every 3 s and evicted
again. Hung disks had the same effect in the simulator. By reading, so had a server that gets no commands until its loss check ends. Also,
the first report after a silence counted as the consumption of 0.5 s, which could enlarge a round to 10% of the capacity.

**Fix.** A shortage starts one round as before. Further rounds need a shortage among the servers that can delete replicas, taken alone.
The first report after a silence does not count toward the rate of consumption.

**Cost.** If one round is not enough for a server that returns, its writers wait for further rounds. A full server with a hung disk counts
as unable to delete until one of its other disks reports space, or the hung disk leaves service after 60 s. The original case
now keeps 104 entries, one round fewer than without the pause: by reading, a server that returns reports once before it has deleted.

**Test.** The three `TrashTest.stopsEvictingWhile…` tests failed before. `evictsForARecordingWhileOneServerIsSilent` shows that eviction
continues where it helps. `ShortageEstimatorTest` covers the rounds and the rate.
