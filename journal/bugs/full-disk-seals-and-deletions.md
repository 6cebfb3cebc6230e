# On a completely full disk, seals failed, and deletions freed nothing after a restart

**Found by** an independent, model-run test of the chunk store, in which another program filled the disks.

**Symptom.** A recovered file raised `chunks_missing` although it had three replicas. After a restart, deleted replicas kept their dedicated files.

**Cause.** A seal's index was refused like a packet. A restart ended the spare segment, so no record could be logged, and a dedicated
file was deleted only after its record.

**Fix.** An index may use the spare segment. A start continues that segment if the rest of it is zeros. If it is used up, the file is
deleted without a record, after a rename of `log/N.unlogged` that makes the next start compare its catalog with the files.

**Cost.** Such a start lists 256 directories.

**Tests.** `LogSpaceTest`: `sealsOnCompletelyFullDisk`, `fencesOnFullDiskAcrossRestartsAndAppendsOnceSpaceReturns`,
`freesDedicatedFileAfterSpareSegmentIsUsedUp`.
