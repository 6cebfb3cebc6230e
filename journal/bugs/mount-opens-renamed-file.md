# An open on the mount returned a file that had been renamed away

**Found by** an independent, model-run test of the mount: after a rotation and an `ls -l`, 18 of 20 opens of `current.ts` gave an older file.

**Cause.** The kernel cached a name for 1 s, and an open carries only the node. The mount checked the node against its
one remembered path, which a lookup of the new name had moved.

**Fix.** The kernel caches no name. A lookup asks the leader for one entry of a directory id (`StatEntry`), and the open goes by
file id, so it takes effect at its own lookup. Keeping the cache and remembering every name of a node was rejected: the kernel does
not say which name an open used, nor whether the walk began at the root or at a descriptor.

**Cost.** One request to the leader per path component, and one more with `--path`. The prefetch of statuses is gone, because it
answered a lookup from the past. The mount needs a leader of this release.

**Test.** `MountTest.openGetsTheSuccessorAfterStatOfTheRenamedFile`.
