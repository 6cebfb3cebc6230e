# After `--drain`, a recorder could not continue the stream on its pipe

- **Found by:** A lead from an independent, model-run test of the recorder.
- **Symptom:** `record` was killed, drained, and restarted on a pipe that had stayed open. 125 of 200 frames of MP4 or Matroska were in a
  file without a header, as all later footage would have been. MPEG-TS lost 11 frames. Every exit status was 0.
- **Cause:** A drain counted as the end of the input, so it deleted the header and the fragment in progress.
- **Fix:** A drain uploads the same bytes as before, and leaves a remainder as SIGTERM does. The drain of a second default spool leaves none,
  because the input continues the newer spool.
- **Cost:** The spool of a video stream keeps its last group of pictures after a drain. The file that continues it can repeat that group.
- **Test:** `SpooledRecordCommandTest#continuesMp4AfterDrain` and `StreamSplitterTest#continuesStreamAfterDrains`.
