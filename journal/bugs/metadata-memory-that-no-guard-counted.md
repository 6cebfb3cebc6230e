# Deletions, uploads and feeds exhausted every metadata server's heap

**Found by** independent, model-run tests of the metadata group and of S3 writes, on real processes.

**Symptom.** All members exited with `OutOfMemoryError`, and again at each restart: after 40,000 plain deletions or expiries of long paths, 3,100 multipart uploads of
deep keys, or alerts for 80,000 feeds. One `feed import` of deep directories hung the group.

**Cause.** The leader's guard counted only inodes, and took every edit that it did not list for no growth. The trash's usage trees, the pending sums of quotas, feeds and their
definitions were outside the estimate. Nothing bounded the trash by memory, and an alert enlarged a feed without regard to the table's limit.

**Fix.** `MetadataState.getEstimatedHeapBytes` sums all tables that edits enlarge, and `EditGrowth` states each edit's growth in switches without a default. `HeapLimits` has all
limits. Beyond the trash's share the leader evicts deleted files and delays expiry, and a deletion waits if the evictions lag. A permanent one never waits.
A trash entry shares one path string with its content and its usage nodes, also after a load, and has at most two nodes per tree instead of three.

**Cost.** With a small heap, deleted files are purged earlier and files expire later. A full namespace also refuses new feeds, alerts, holds and appends.
Each token's recorded responses still have a limit of their own, outside this estimate.

**Tests.** `HeapEstimateTest` measures the heap of each kind of growth. `TrashHeapTest` and `NamespaceBudgetTest` check the limits.
