# Small, frequent flushes filled a disk at 6.5% live data

**Found by** an independent, model-run test of the chunk store, without any fault.

**Symptom.** Twelve feeds that flushed 200 bytes 30 times per second got no-space errors, and the space did not return.

**Cause.** Each batch is padded to 4 KiB, and compaction counted that padding as live. Only defragmentation removed it, and that waits
at a high append rate and on a nearly full disk.

**Fix.** Each segment counts the padding of its batches with small appends. When space is needed, compaction takes it for dead bytes.
Batches without appends are left out, or compaction would move tiny replicas forever. Counting it at all times was tried, and moved
tiny replicas on empty disks. Segments of earlier releases have no such count. Compaction also looked at the free space only after a checkpoint,
which replicas with many extents postpone for a large part of a small disk. It now looks at the normal interval.

**Cost.** A disk that is short of space moves those segments beside its flushes. A field of the checkpoint, in shared log 3.

**Test.** `LogSpaceTest.reclaimsPaddingOfSmallFlushesAtAnyAppendRateAndThenStops`.
