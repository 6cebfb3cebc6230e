# One deletion exhausted a chunk server's heap at the documented size

**Found by** an independent, model-run test of the chunk store.

**Symptom.** With 144 open uploads, deleting their neighbors ended two of three servers with `OutOfMemoryError`.

**Cause.** Each of a group's 32 movers allocated 1 MiB plus a whole extent of up to 8 MiB in advance. A disk may use 48 MiB.

**Fix.** A mover's buffer grows as it reads and is dropped after each run. Above 8 MiB in a group, the longest run is written early.
The read buffer of a large extent is not kept. The index cache has 16 MiB per disk, like that of the `file` store, and not 32.

**Cost.** Moves allocate garbage at their rate. More than about 16 interleaved replicas are defragmented into runs under 1 MiB.

**Test.** `CompactionHeapTest`, in a JVM with `-Xmx48m`.
