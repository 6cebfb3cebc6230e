# After a restore, `accept-data-loss` could close a file inside a flush

**Found by** a model-run reading of the recovery, and reproduced in the simulator. A writer sealed a chunk in the middle of a flush,
when its pipeline lost power. The members held the rest of that flush and missed the seal. After a restore and the loss of the
next chunk, the file was closed at 132,072 bytes, between the flush points 1,000 and 141,000.

**Cause.** `SealedFlushPointSearch` took a chunk's end for a flush point whenever a replica was longer, because only a recovery cut
chunks. After a restore, a seal also keeps all packets of a replica, whatever the logged extent.

**Fix.** The query names the chunk's end in `FenceReplica.max_flush_point`, and the holder reports its last flush point up to there.

**Cost.** One wire field. A chunk server of an earlier release ignores it, so the mistake remains possible until it is upgraded.

**Test.** `RestoreTest.acceptedLossEndsAtAFlushPointIfTheRestoreKeptALongerReplica`.
