# A restart of `record` at an IDR frame forgot that the stream has open groups of pictures

- **Found by:** An independent, model-run test of the recorder: x264 with open groups and one IDR frame, in MP4 with `frag_every_frame`.
- **Symptom:** One SIGTERM ends a file at the IDR frame, and another at the next key frame. The three leading frames of that key frame play in no file
  by itself. Their bytes are stored, and `record` warns.
- **Cause:** If a boundary follows a key frame before its next frame, `OverlapFinder` predicts [the overlap](intra-refresh-at-roll-over.md) from earlier key frames.
  That prediction is only in memory, and a restart scans from the last key frame, which here has no leading frames.
- **Fix:** The spool's index stores the prediction with each segment, and a new stream starts without it. Predicting an overlap after every restart was rejected:
  it would repeat frames of closed groups, whose files must meet exactly.
- **Cost:** Spool version 3, which earlier releases refuse, and one more write of the index per stream with open groups.
- **Not changed:** The length of an intra refresh in MP4 is still only in memory. By reading, a restart at an IDR frame inside such a stream makes its next recovery point
  count as the stream's first. That was not reproduced.
- **Test:** `OverlappingFilesTest#playsEveryFrameAfterRestartAtIdrFrame`, and `SpoolFaultTest#continuesSpoolOfVersion2`.
