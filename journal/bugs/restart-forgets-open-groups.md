# A restart of `record` at an IDR frame forgets that the stream has open groups of pictures

- **Found by:** An independent, model-run test of the recorder: x264 with open groups and one IDR frame, in MP4 with `frag_every_frame`.
- **Symptom:** One SIGTERM ends a file at the IDR frame, and another at the next key frame. The three leading frames of that key frame play in no file
  by itself. Their bytes are stored, and `record` warns.
- **Cause:** If a boundary follows a key frame before its next frame, `OverlapFinder` predicts [the overlap](intra-refresh-at-roll-over.md) from earlier key frames.
  That prediction is only in memory, and a restart scans from the last key frame, which here has no leading frames.
- **Open:** No fix was tried. Storing the prediction needs a new spool version. The spool has released the earlier groups, so a restart cannot scan them.
  Predicting an overlap after every restart would repeat frames of closed groups, whose files must meet exactly.
- **Test:** `OverlappingFilesTest#playsEveryFrameAfterRestartAtIdrFrame` is an expected failure. `playsEveryFrameAfterIdrFrameWithoutRestart` is its control.
