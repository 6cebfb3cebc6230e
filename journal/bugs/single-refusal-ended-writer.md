# One refusal by the leader ended a writer with "no space"

**Found by** `FullClusterTest`, after an unrelated change had shifted the simulator's random numbers. The writer failed, but every server had room for three chunks, and the status had no `cluster_full`.
The code before that change did the same in 10 of 16 seeds.

**Cause.** A nearly full `log` store reports less space while it reclaims some. The writer gave up if its flush had waited 2 s for any reason, and its last problem was a refusal by the leader.
The manual says that it has found no space for 2 s.

**Fix.** The leader must refuse every allocation for 2 s. All 16 seeds then end with the alert, and those that failed store 4 to 10% more.

Checking the alert only at each refusal made the test pass too, but left the writer to fail with space free. That change was undone.

**Cost.** On a full cluster the error can come 2 s later. While space keeps appearing and vanishing, the flush waits until its timeout.

**Test.** `FullClusterTest`, with three more seeds that failed before.
