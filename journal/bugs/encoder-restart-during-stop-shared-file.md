# An encoder restart during a stop got no file of its own

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** `record` gets SIGTERM on a pipe of MP4 or Matroska. The read that brings the stop's key frame also has the end of that
  stream and the next encoder's header. After the restart, one file has both streams, and any torn fragment between them. The exit
  status is 0, without a message. On the same pipe, none of the new stream's 150 frames played correctly, and up to 96 decoded
  wrongly. After `--drain` or an empty input, none of 50 played. No byte is lost.
- **Cause:** `StreamSplitter.handleScanResults` skips a stream start once `isStopped` is set, and `startSegment` does not split a
  remainder during the next recorder's scan. `promoteRemainder` and `continueStream` then make the whole remainder one segment,
  with the old `stream_start_offset`.
- **Fix:** The next recorder's scan splits a remainder at each stream start. The part before it is uploaded if it has a complete fragment or
  cluster, and its torn end is discarded and reported. The last stream stays a remainder.
- **Cost:** None.
- **Test:** `EncoderRestartDuringStopTest`, for the same pipe and for a drain.
