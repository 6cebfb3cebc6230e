# A jump of timestamps froze or stretched a clip

**Found by** an independent, model-run test of cameras' known behavior.

**Symptom.** After a camera's clock stepped by 30 s, a Matroska clip paused for that long, and the timeline had a gap of 0.7 s. If only the video's timestamps jumped, 48 s of footage had 53 s of video and 70 s of audio.

**Cause.** Matroska corrected a jump only at a key frame. All tracks had one shift, which each moved back in turn. The timeline took any jump for another stream.

**Fix.** Each track has a shift, and takes that of the track that jumped last once it continues better with it. A jump is corrected at any frame. A run that continues a group of pictures has a gap only after 2 s.

**Cost.** None.

**Tests.** `ClipTimestampTest`, and `DecodableFootageTest.showsNoGapAtJumpOfTimestampsWithShortDelay`.
