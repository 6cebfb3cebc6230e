# A slow stream in MPEG-TS delayed or prevented roll-overs

- **Found by:** Independent, model-run tests of the recorder and of stock clients.
- **Symptom:** With a second video stream of one frame per second, files were up to four key frames too long. With one frame
  per 6 s and continuous audio, there was only one file.
- **Cause:** A key frame was skipped if the other stream's next packet had not yet confirmed the boundary before it. A video
  stream that was silent for 128 audio packets counted as stopped, and its pending key frame was dropped.
- **Fix:** A key frame stays pending until its boundary is confirmed or refuted. A stream that counts as stopped reports its
  last frame.
- **Cost:** None.
- **Test:** `EncodedClipTest#splitsAtEachKeyFrameBesideSlowSecondVideoStream` and `splitsSlowVideoBesideManyAudioPackets`.
