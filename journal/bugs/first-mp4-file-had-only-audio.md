# The first file of an MP4 feed could have only audio

- **Found by:** An independent, model-run load test of the recorder.
- **Symptom:** With `separate_moof` and audio as the first track, ffmpeg refused the first file of a feed: "Cannot determine
  format of input stream 0:1 after EOF". No frame was lost.
- **Cause:** The end of the first audio fragment was a boundary, and the first video fragment an entry point. A roll-over, stop or
  lost lease there left a file whose video track has no sample.
- **Fix:** As in Matroska, the first boundary waits for the first video frame, for at most 8 fragments.
- **Cost:** The first flush of such a stream comes up to 7 fragments later.
- **Test:** `EncodedClipTest#endsNoFileBeforeFirstVideoFragment`.
