# `FullClusterTest` expected an alert after its cause had ended

**Found by** a run of the simulator's tests. It asked for `cluster_full` after the writer had failed. The `log` store may have reclaimed space by then, which correctly clears the alert. That assertion failed with 13 of 20 seeds, and
with the test's own once the leader drew one more random number. The test now requires the alert at every `NO_SPACE` answer of the leader, which holds with all 20. Its seed and workload are unchanged.
