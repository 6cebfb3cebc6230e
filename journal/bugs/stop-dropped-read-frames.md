# Frames that `record` read during a stop were lost unless the stream continued

- **Found by:** An independent, model-run test of the recorder, which sent SIGTERM during a stream's last MP4 fragment and restarted it without further input.
- **Symptom:** The last 25 of 350 frames were in no file, and both recorders exited with 0. Closed groups of pictures and Matroska were affected too,
  and so were `--drain` and a restart with another encoder.
- **Cause:** A stop ends the file at a key frame, and leaves what it has read beyond that as a remainder. That can be whole fragments, and with an
  open group in MP4 it always is. A remainder was uploaded only if new input continued it.
- **Fix:** At the end of its stream, or in a drain, a restored remainder is uploaded up to its last boundary, if that lies beyond its start and beyond
  the `previous_end_offset` of its record. The format of the spool is unchanged.
- **Cost:** A restart of both the encoder and `record` can leave a short file, of as little as one frame. If files overlap, it can consist of
  repeated frames only. A recorder that continues the stream after a drain repeats those frames.
- **Test:** `OverlappingFilesTest#storesFramesThatWereReadDuringStop` and `storesNoFileForPartialFragmentThatWasReadDuringStop`. On real processes, 25 frames were missing before and none after.
