# A roll-over at a takeover omitted frames from clips

**Found by** an independent, model-run test of the playback fixes, in the handover of an HLS camera.

**Symptom.** A clip and a live playlist lacked 25 frames that two files had.

**Cause.** The successor's times were 1.6 s earlier, and it rolled over where the old writer ended. Its first file lay within the old writer's times, so the planner skipped it. The second had no common frame, and counted as another encoder, at whose first time the old writer's footage was cut.

**Fix.** If an overlapping run continues a skipped one, the planner selects both, and searches the first for the common frame.

**Cost.** Such a request reads one more file.

**Test.** `OverlappingFootageTest.hasEachFrameOnceIfSuccessorWithEarlierTimesRollsOverAtEndOfPrimary`.
