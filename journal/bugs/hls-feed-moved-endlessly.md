# A healthy HLS feed moved endlessly

**Found by** an independent, model-run test of the ingest servers.

**Symptom.** With segments of 10 s, a feed moved 22 times in 90 s, and stored each frame three times.

**Cause.** A new connection did not know the usual pause, so it was silent 3 s after its first segments. The trial got those at once, and won.

**Fix.** A connection to HLS is not silent in its first 30 s. For any source, a receiver replaces another only after 4 s of input, which is longer than the silence. A trial that has had input
survives a pause. The first version let the rebalancer remove a trial during those 4 s, so it now moves only feeds whose receivers all work.

**Cost.** A trial's frames reach the cluster 4 s later. A cut link is noticed late in the first 30 s of an HLS connection.

**Tests.** `ServerHealthTest.segmentedSourceIsNeverSilent`, `sourceWithLongPauses*` and `rebalancerRemovesNoTrial`.
