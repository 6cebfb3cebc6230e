# SIGTERM ended a file inside a group of pictures

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** A stop in the first fragment of a long group of pictures lost 225 of 600 frames in 0.2.0. After a first
  repair, the next file repeated 25.
- **Cause:** The recorder predicted from the last groups that the next fragment would start with a key frame, and stopped at
  once.
- **Fix:** A stop uses no prediction. It waits for the key frame itself, unless the input is idle.
- **Cost:** A stop of an MP4 recording takes one fragment longer.
- **Test:** `StreamSplitterTest#stopInsideLongGroupOfPicturesWaitsForKeyFrame`.
