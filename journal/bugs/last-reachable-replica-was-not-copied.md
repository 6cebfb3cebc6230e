# A last reachable replica was not copied

**Found by** an independent, model-run test of placement and repair. With two holders down for 45 s no copy started, and the third loss took the chunk.

**Cause.** Silent holders counted until they were declared dead, except at a close.

**Fix.** After 5 s of absence, a chunk with one reachable replica counts as having one, and gets one urgent copy. A maintenance alone starts none.

**Cost.** If one of two zones is cut off for longer, half of all chunks are copied within the other, at `copy.rate` and down to the headroom, for which the trash is purged. The surplus is deleted on its return.

**Test.** `LastReplicaTest`.
