# After a short gap in MPEG-TS, a standby fenced the recorder without a key frame

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** `record --take-over` got MPEG-TS without a key frame, which began 24 frames after the end of its spool, at 25 frames per second. It
  fenced the feed's owner, and its file joined the frames across the gap. After a gap of 25 or 26 frames, or with an empty spool, it fenced nobody.
- **Cause:** `TransportStreamParser` takes a timestamp step of up to 1 s for a continuation, even if the continuity counters are broken.
  `StreamSplitter.scanNewBytes` then counted the restored key frame as new. So it did after a longer gap, if the counters matched by chance.
- **Fix:** If the counters or the timestamps skip at the restart, only a key frame after that offset counts. The stream is still continued, as after
  any loss of packets. A gap below 1 s that leaves every counter intact modulo 16 shows in neither.
- **Cost:** After such a gap, `--take-over` uploads only from the next key frame on.
- **Test:** `StandbyAfterStopTest#reportsNoKeyFrameAfterShortGap`. It checks the flag on which the standby fences.
