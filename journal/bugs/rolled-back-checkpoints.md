# Two damaged checkpoint copies rolled a disk back

**Found by** an independent, model-run test of the chunk store.

**Symptom.** With one flipped bit in a middle frame of each copy, the disk stayed in service with 4 of 24 replicas, and 22 intact
dedicated files were deleted as orphans.

**Cause.** A copy counted up to its first invalid frame, as after an interrupted write, although the segments that its replay needed were gone.

**Fix.** The name of `log/N.deleted` records the last reclaimed segment, durably and before the deletion. A checkpoint that replays from N
or earlier is refused, which also covers truncated files. A directory of an earlier release has no such file, so a copy is also damaged
if a read fails, or if two checkpoints follow its invalid frame.

**Cost.** One rename and one directory sync per round of segment deletions, in the background. Shared log version 3.

**Tests.** `LogLoadErrorTest`: `neverLoadsFewerReplicasAfterDamageToAnyFrameOfBothCheckpoints`, `refusesCheckpointsThatAreBothTruncated`,
`refusesTwoDamagedCheckpointsInDirectoryWithoutMarkers`.
