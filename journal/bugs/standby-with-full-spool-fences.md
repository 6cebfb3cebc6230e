# A standby with a full spool fences the recorder without a key frame

**Open.** **Found by** reading, in a model-run review, and then reproduced on real processes. A recorder filled its spool in an outage and was killed, and another took over. The first returned with `--take-over`, received five frames without a key frame,
and its input ended. It fenced the healthy recorder, so nobody recorded. With a larger `--spool-size` it fences nobody. The fenced recorder keeps its unacknowledged bytes in its spool.

**Cause.** A full spool reads no input, and it frees space only once it has claimed the feed. `SpooledFeed.waitUntilAbleToRecord` therefore takes any waiting byte for a key frame.

**Fix.** Not attempted. The standby could upload its backlog as `--drain` does, which fences nobody, and then wait for the key frame.

**Test.** `StandbyWithFullSpoolTest.standbyWithFullSpoolFencesNobodyWithoutKeyFrame`, an expected failure, beside its control.
