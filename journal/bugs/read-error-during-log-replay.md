# An I/O error during the log replay deleted intact segments

**Found by** an independent, model-run test of the chunk store, on real processes with injected I/O errors.

**Symptom.** A disk failed for one second while its log was replayed. It came back "with 0 replicas", and its segments were deleted
10 s later. With that on three servers, a closed file was lost although no stored byte had changed.

**Cause.** The replay took every `IOException` for damage. The first checkpoint made the reduced catalog durable, and the reclaimer
deleted what it did not refer to.

**Fix.** The replay keeps the addresses whose failed reads no table copy replaced (`UnreadBatches`). The load fails if the disk is
still failing, or if the error has already ended. Otherwise the store serves what it found, but starts no checkpoint, move or
reclamation, and skips the serial numbers that the hidden records may use. It repeats the reads, and the disk is loaded again once one
succeeds. Only an hour of failures counts as damage. Failing every such load was rejected: one bad sector would cost the whole disk.

**Cost.** After a real bad sector in a recent table without a copy, the disk reclaims no segment for an hour.

**Tests.** `LogLoadErrorTest`: `keepsReplicasWhoseRecordsWereUnreadableDuringOneLoad`, `requestsReloadOnceRecordsAreReadable`,
`failsLoadWhenDiskFailsDuringReplay`.
