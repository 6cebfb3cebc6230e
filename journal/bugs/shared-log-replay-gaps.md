# Four ways for the shared log to lose records

**Found by** an independent, model-run reading of the chunk store. Each was then reproduced on a simulated disk.

| Symptom | Cause | Fix | Test in `LogLoadErrorTest` |
|---|---|---|---|
| A missing last segment shortened open replicas silently | Only a later batch showed a gap | `log/N.written` names the last segment | `reportsOpenReplicaAsDamagedWhenLastSegmentIsMissing` |
| A burst of moves made a table that the replay took for damage | A move record of megabytes was charged 256 bytes, so the table exceeded 16 MiB | It is charged twice its size | `replaysBurstOfLargeMoveRecords` |
| A restart could apply a move whose copies were deleted | A batch whose sync failed may be durable, but its copies were released at once | The segments that it names stay until a checkpoint has passed it | `keepsSegmentsThatFailedMoveRecordNamesUntilCheckpointPassesIt` |
| `--format` emptied a disk that had lost only its `state` | The check looked for segments, and not for dedicated files | It looks for both | `refusesToFormatDiskThatHasOnlyDedicatedFiles` |

**Cost.** The first batch of each segment, one in 256 MiB, also waits for a rename without a sync.
