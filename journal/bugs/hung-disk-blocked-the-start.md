# One hung disk kept a chunk server from starting

**Found by** an independent, model-run test of the chunk store.

**Symptom.** The server did not listen if every operation on one disk hung, or only the reads of its log.

**Cause.** Only the read of `state` had a timeout. The main thread opened `lock`, and the start waited for every load.

**Fix.** The lock is taken by the task that reads `state`. A load in which no call completes for 10 s is given up once another disk has
loaded; the disk returns later, like any other. A format first probes each directory, and formats none if one is silent.

**Cost.** A healthy disk on which one call takes over 10 s joins after the start.

**Tests.** `HungDiskTest.startsWithoutDiskThatHangsDuringItsLoad`, `ChunkServerNodeTest.startsWithoutDirectoryWhoseLockCannotBeOpened`.
