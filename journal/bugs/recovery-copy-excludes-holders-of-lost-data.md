# A recovery gets no copy if every other server holds a lost log's data under the chunk's id

**Found by** an independent, model-run test of the servers, on real processes.

**Symptom.** A start from an old metadata directory gave a lost file's id to a new file. The writer and two of the three chunk servers of the new
file died, and all other servers held the lost file. After `accept-metadata-loss` and `declare-dead`, the new file stayed in recovery with one
replica and the alert `recovery_waits_for_copy`. `delete-unknown-replicas` did not help. All flushed bytes remained readable.

**Cause.** `ChunkRecovery.listHoldersOfOtherData` excluded the holders of the lost replicas as copy targets, and a chunk server refused a recovery's copy
if it had a sealed replica of that chunk id. Unknown replicas of an open chunk are not deletable either.

**Fix.** A recovery's copy displaces a replica of another lease or of an earlier generation, as a repair's copy does. That replica stays as a duplicate, and counts
as unknown once the file is closed. No operator is needed. A chunk server of 0.2.0 would not keep it, and is still excluded.

**A withdrawn attempt** listed those replicas as unknown while the chunk was open, so that `delete-unknown-replicas` freed their servers. It broke the invariant
`P6-complete-view`, which allows no such deletion for an open chunk, and made the operator give up the lost file.

**Cost.** None.

**Test.** `ReissuedIdTest.recoversOpenFileIfEveryCopyTargetHoldsLostData`, with a closed and an open lost file.
