# MP4 with one fragment per track repeated a group of pictures after a crash

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** With `frag_keyframe+separate_moof`, 25 video frames were in both files after a SIGKILL and a restart.
- **Cause:** `FlushSchedule` counted one boundary per read. A video and an audio fragment in one read counted as a group of one
  fragment, so it predicted a key frame after each fragment, and flushed between the two.
- **Fix:** `SegmentScanner` counts the fragments of each group. If the current or the previous group has several, a flush waits
  for the next key frame.
- **Cost:** Such a stream is flushed up to one key frame interval later, as it already was if its fragments arrived separately.
- **Test:** `StreamSplitterTest#repeatsNoFrameAfterCrashIfEachTrackHasItsOwnFragments`.
