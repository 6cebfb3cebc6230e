# A standby with a full spool fenced the recorder without a key frame

**Found by** reading, in a model-run review, and then reproduced on real processes. A recorder filled its spool in an outage and was killed, and another took over. The first returned with `--take-over`, received five frames without a key frame,
and its input ended. It fenced the healthy recorder, so nobody recorded. With a larger `--spool-size` it fenced nobody.

**Cause.** A full spool reads no input, and it frees space only once it has claimed the feed. `SpooledFeed.waitUntilAbleToRecord` therefore took any waiting byte for a key frame.

**Fix.** Until its first key frame, a standby reads into a reserve: 64 MiB beyond `--spool-size`, at most that size again, and the disk's space down to 4 MiB.

**Cost.** The spool of a standby can exceed `--spool-size` by the input up to that key frame, and its backlog waits for it.

**Open.** If the reserve is full too, the standby still fences for any waiting byte. It could upload its backlog as `--drain` does instead. That was rejected on reading: a drain cannot revoke
the recorder's own earlier lease, so a restart without a rival would read nothing for up to 45 s while it waits for that file's recovery, and its source would lose frames.

**Test.** `StandbyWithFullSpoolTest.standbyWithFullSpoolFencesNobodyWithoutKeyFrame`. `StandbyAfterStopTest#hasSpaceUntilKeyFrameOnFullDisk` is the expected failure.
