# After a stop, a standby on a nearly full disk fenced the recorder without a key frame

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** SIGTERM stopped `record` a few frames after a key frame. It returned with `--take-over`, 12 KB in its spool and 40 MiB free on its disk,
  and its input ended after 15 frames without a key frame. It fenced the feed's owner, so nobody recorded. With 190 MiB free, or an empty spool, it
  fenced nobody.
- **Cause:** `StreamSplitter.promoteRemainder` gives the spool a flush target, so `Spool.hasSpace` is false below 64 MiB of free disk space.
  `SpooledFeed.waitUntilAbleToRecord` then takes its branch for a full spool, which fences without a key frame.
- **Regression:** The fix that [uploads the frames read during a stop](stop-dropped-read-frames.md) caused this case; before it, only a restart after
  SIGKILL was affected. That fix stays, because the lost footage was worse.
- **Fix:** A standby reads into [a reserve](standby-with-full-spool-fences.md) until its first key frame. With less than 4 MiB free, the bug remains.
- **Cost:** Until that key frame, a standby can leave its disk with 4 MiB free instead of 64 MiB.
- **Test:** `StandbyAfterStopTest#hasSpaceUntilKeyFrameOnSmallDisk` checks the spool's state that selects the branch. `StandbyWithFullSpoolTest` shows
  that branch on real processes.
