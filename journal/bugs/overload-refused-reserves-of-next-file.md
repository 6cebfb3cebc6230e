# An overload refused the reserves of a feed's next file

**Found by** an independent, model-run test of clients' histories. `reserveChunks`, 12 s after the previous file's close, failed with `OverloadedException`.

**Cause.** Before the first write, only an open feed counted as a predecessor.

**Fix.** An ended one counts too.

**Cost.** None.

**Tests.** `RecordingAdmissionTest.nextFileOfFeedReservesChunksInOverload`.
