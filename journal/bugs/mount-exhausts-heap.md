# The mount ran out of memory after a `stat` of two million files

**Found by** an independent, model-run test of the mount.

**Cause.** It kept a node until the kernel forgot it, which needs memory pressure on the host.

**Fix.** Directories need no state. Of the files without a descriptor, the 50,000 most recently used are kept. Every use of a
path begins with a lookup, which gives an evicted file a new node.

**Cost.** An evicted file loses its cached pages, and its `O_PATH` descriptor gives `ESTALE`.

**Test.** `NodeTableTest.evictsTheLeastRecentlyUsedNodeAndNeverReusesItsId`.
