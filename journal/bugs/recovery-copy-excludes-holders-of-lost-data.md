# A recovery gets no copy if every other server holds a lost log's data under the chunk's id

**Found by** an independent, model-run test of the servers, on real processes. Still open.

**Symptom.** A start from an old metadata directory gave a lost file's id to a new file. The writer and two of the three chunk servers of the new
file died, and all other servers held the lost file. After `accept-metadata-loss` and `declare-dead`, the new file stayed in recovery with one
replica and the alert `recovery_waits_for_copy`. `delete-unknown-replicas` did not help. All flushed bytes remained readable.

**Cause.** `ChunkRecovery.listHoldersOfOtherData` excludes the holders of the lost replicas as copy targets. `ChunkReconciler.reconcileChunk`
lists no unknown replicas for an open chunk, so these are neither counted nor deletable.

**Suggested fix.** For an open chunk, list the replicas with data from a lost log's pipeline as unknown, so that `delete-unknown-replicas` frees
their servers. That list must never include a replica that the recovery can use, such as a sealed one after a restore. No fix was tried.

**Test.** `ReissuedIdTest.recoversOpenFileIfEveryCopyTargetHoldsLostData`, an expected failure. The file closes if the lost file is empty.
