# The parents of files that are published on close escaped the namespace limit

**Found by** an independent, model-run test of the namespace limit. A token opened many uploads with deep paths and closed them
together, and the metadata servers ran out of heap.

**Cause.** Such a file creates its parents at its close, which the limit never refuses. While open, it counted as one inode.

**Fix.** An open or suspended upload counts with its whole path. Refusing the close instead would lose a finished upload.

**Cost.** The estimate is too high by about 2 kB for each such upload whose parents exist.

**Test.** `NamespaceLimitTest.countsParentsThatACloseWillCreate` failed before.
