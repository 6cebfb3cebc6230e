# A restore dropped a flush that preceded its backup

Found as a lead by an independent, model-run test of the operator's tools, and reproduced in the simulator. A client that lacked memory had sent its
bytes before the flush, so the flush travelled in an empty packet. After the close and a restore, the file had length 0.

**Cause.** A restore finds the last flush point by reading the sealed replica. A read ended with the last byte of its range, before the empty packet.
A copy dropped that packet too.

**Fix.** A read includes an empty packet directly after its range, and a sealed copy keeps it. The index has no entry for an empty packet, so this reads no
further block.

**Cost.** None. The index format is unchanged.

**Test.** `RestoreTest.keepsFlushThatAnEmptyPacketMarked`.

## The empty packet is the first of the next chunk

A pipeline failure causes that. A chunk that has only that packet is sealed empty and deleted, so no replica records the flush. If the writer had sealed
the previous chunk before the flush, the log did not record it either, and every backup before the next seal missed it.

**Fix.** A writer logs a flush point that equals its sealed length, with a `SealChunks` edit that has no seal.

**Cost.** One more edit, in that case only. The flush does not wait for it.

**Test.** `RestoreTest.writerLogsFlushThatAnEmptyPacketMarkedInTheNextChunk`.

A backup from before that edit still missed the flush. It now stores the flush points that heartbeats have reported
([the same fix](restore-took-destroyed-chunk-for-deleted.md#a-member-answers)), which `keepsFlushThatAnEmptyPacketMarkedInTheNextChunk` tests while the edit is held back.

**Still open.** A flush after the backup is missed in the same case (`keepsLaterFlushThatAnEmptyPacketMarkedInTheNextChunk`, an expected failure). The restore keeps
the bytes on disk. Awaiting the edit would not help, because the backup lacks it. Resending the last byte would give two chunks different packet boundaries,
which copies between overlapping chunks rely on. A flush is also missed if an index of 0.2.0 has an entry for its empty packet.

Once the lost log has deleted the new chunk, no disk records that flush, so no change of the restore alone can find it. These designs were examined, and none was built:

| Design | Why not |
|---|---|
| close a restored file at the end of its sealed replicas | That end need not be a flush point, so the file could get a torn tail. |
| store the flush point with the previous chunk's seal | That replica can be sealed before the flush, and both stores would need a new format. |
| keep the replicas of a chunk that has only an empty packet | The log has no version for an empty chunk, so repair, moves and deletion would need a new kind of replica. |
| hold back the last byte until the flush, so that no packet is empty | It removes the cause, but changes the packets and the memory accounting of every writer, for a flush that a restore does not promise to keep. |
