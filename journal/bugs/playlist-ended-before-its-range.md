# A playlist ended before its range did

**Found by** an independent, model-run test of the code's assumptions.

**Symptom.** At the time `to`, a live playlist became complete without the last 5 s, and players stopped there.

**Cause.** The frames up to `to` were not flushed yet.

**Fix.** The request for a complete playlist waits while a live span ends before `to`, for at most 15 s after it.

**Cost.** A playlist up to now waits for the next flush.

**Test.** `LivePlaylistTest.endsOnlyAfterFlushThatCoversItsEnd`.
