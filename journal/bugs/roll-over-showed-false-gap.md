# Each roll-over showed a false gap

**Found by** an independent, model-run test of daily use.

**Symptom.** Until the first flush of the next file, the timeline had a gap up to now, and no live span.

**Cause.** Only a run in an open file was live.

**Fix.** The last run also is live for 15 s while a newer open file is empty.

**Cost.** None.

**Test.** `FollowedFootageTest.keepsTimelineLiveUntilFirstFlushOfNextFile`.
