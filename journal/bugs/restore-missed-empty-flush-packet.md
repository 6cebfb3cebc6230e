# A restore dropped a flush that preceded its backup

Found as a lead by an independent, model-run test of the operator's tools, and reproduced in the simulator. A client that lacked memory had sent its
bytes before the flush, so the flush travelled in an empty packet. After the close and a restore, the file had length 0.

**Cause.** A restore finds the last flush point by reading the sealed replica. A read ended with the last byte of its range, before the empty packet.
A copy dropped that packet too.

**Fix.** A read includes an empty packet directly after its range, and a sealed copy keeps it. The index has no entry for an empty packet, so this reads no
further block.

**Cost.** None. The index format is unchanged.

**Limit.** The flush is still missed if a pipeline failure made the empty packet the first of the next chunk and no later flush follows in the backup's
chunks, or if an index of 0.2.0 has an entry for it. The restore keeps the bytes on disk. A chunk that has only that packet is sealed empty and
deleted, so no replica records the flush. The expected failure `RestoreTest.keepsFlushThatAnEmptyPacketMarkedInTheNextChunk` shows it.

**Test.** `RestoreTest.keepsFlushThatAnEmptyPacketMarked`.
