# With three chunk servers, one hung disk failed its recordings

**Found by** an independent, model-run test of the writer and the recovery.

**Symptom.** Every stream on the hung disk failed after 60 s, although its server had a healthy disk.

**Cause.** A writer suspects whole servers. With three of them every pipeline has the suspect, so it had no target for a hedge.

**Fix.** After 5 s without a completed write, a server with another usable disk fails the streams on the hung one, as it does after an
unmount. This works for old clients too. Two further waits would have stopped the writers, and end as well: a pending creation or deletion no longer blocks
its chunk index, and the buffers of ended streams pause other writers only at the hard limit.

**Cost.** On three servers, such a flush takes 5 to 8 s. Reserved chunks on a disk that stalls for over 5 s are lost to their writers.

**Tests.** `DiskOutageTest.recordingsOnThreeServersContinueOnTheOtherDiskOfAServer`. `HungDiskTest`: `failsStreamsOfHungDiskLongBeforeFlushTimeout`,
`createsChunkAgainWhoseCreationWaitsForHungDisk`, `servesWritersWhileHungDiskHoldsAllWriteBuffers`.
