# Audio that was announced and started late was never recorded

**Found by** an independent, model-run test of the fixes for cameras.

**Symptom.** MPEG-TS listed audio that started after 22 s. The first 12 s of video were lost, and the connection never recorded the audio.

**Cause.** No muxer accepts audio without a sample rate, so the first child failed after its analysis. The second omitted the audio, and nothing watched for it.

**Fix.** A child maps only the audio whose parameters are known, so it records the video at once. If some is unknown, an overlapping child replaces it, with a second output that decodes that audio.
Its first frame opens a third connection. That output cannot be part of every child, because ffmpeg refuses an output without streams. Releases 5.1 and 9 have no common spelling of the specifier, so a trial at the start selects one.
The first version closed the first connection at once, because that had not flushed yet, and a survey with real processes showed up to 13 s of missing video.

**Cost.** Two overlapping reconnections. The audio up to the last connection's first key frame is lost, as for an added stream.

**Tests.** `HttpSourceTest.noticesAudioThatStartsAfterAnalysis`, `keepsSecondConnectionUnlessAudioStartsWithinIt`, and `CameraScenarioTest.keepsConnectionWhoseDefectPrecedesItsFirstFlush`.
