# After a short gap in MPEG-TS, a standby fences the recorder without a key frame (open)

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** `record --take-over` got MPEG-TS without a key frame, which began 24 frames after the end of its spool, at 25 frames per second. It
  fenced the feed's owner, and its file joined the frames across the gap. After a gap of 25 or 26 frames, or with an empty spool, it fenced nobody.
- **Cause:** `TransportStreamParser` takes a timestamp step of up to 1 s for a continuation, even if the continuity counters are broken.
  `StreamSplitter.scanNewBytes` then counts the restored key frame as new.
- **Suggested fix:** If the continuity counters break at the restart, set `hasNewKeyFrame` only for a key frame after `restoredEndOffset`. No fix was tried.
- **Test:** `StandbyAfterStopTest#reportsNoKeyFrameAfterShortGap`, an expected failure. It checks the flag on which the standby fences.
