# The frames after a restart of the timestamps had almost equal times

**Found by** an independent, model-run test of the ingest servers.

**Symptom.** From a restart until the next connection's first key frame, the frames were 11 µs apart, so a player skipped them.

**Cause.** ffmpeg takes the timestamps of a script for continuous, and gives each frame that steps back the previous time plus one tick.

**Fix.** The child logs the original time of each such frame. After a step of over 1 s, `ClampedTimeRepair` gives the frames in the MPEG-TS their durations again. It changes no connection without a restart.
The filter `setts` also restored all 80 of 80 frames, in ffmpeg 5.1 and 9. But it delays every frame of every camera until the next one, measured as 1.0 s at one frame per second, and a failover would lose that frame too.

**Cost.** The repaired frames have their mean duration, and B-frames their decoding time as the presentation time. A camera whose frames really are under 3 ms apart waits once for 1 s.

**Not fixed.** In Matroska all such frames have the same time, and each cluster would need a rewrite. After a change of the codec, or of the header of FLV (ffmpeg 5.1) or HLS, the frames until the next connection do not play:
the child's output lacks the new configuration. No fix was tried for these.

**Tests.** `HttpSourceTest.keepsFrameDurationsAfterRestartOfTimestamps` and `keepsAudioAndVideoTogetherAfterRestartOfTimestamps`.
