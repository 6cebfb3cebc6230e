# The plain ffmpeg recipe retried one packet forever

**Found by** an independent, model-run test of [the previous fix](ffmpeg-recipe-exits-without-gateway.md). With H.264 from RTMP or MP4, ffmpeg neither
recorded nor exited after a gateway's restart. No release had this bug.

**Cause.** The `segment` muxer inserts `h264_mp4toannexb` itself, and does not reset it after a failure. Its error used to end ffmpeg, and
`-recover_any_error 1` retried it without limit.

**Fix.** The recipe names the filter, which passes other H.264 through, and limits the attempts. Turning off the muxer's own filter with
`fflags=-autobsf` did not work.

**Cost.** HEVC needs another filter name; with the wrong one, ffmpeg refuses to start. After five minutes without a gateway, ffmpeg exits and drops its queue.

**Test.** `RecipeTest.hourlyRecordingContinuesOnAnotherGateway`, with a Matroska source.
