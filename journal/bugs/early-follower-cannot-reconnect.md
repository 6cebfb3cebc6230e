# ffmpeg's copy of a live file ended short with status 0

**Found by** an independent, model-run test of the gateway. The follower had connected before the first flush of MPEG-TS that is not
named `.ts`, and its gateway restarted.

**Cause.** ffmpeg resumes only if ranges were advertised. The gateway advertises them for MPEG-TS, which it recognizes by the first
byte, and an empty file has none.

**Fix.** The response to ffmpeg waits for the first byte of a file of unknown type. ffmpeg would wait for that byte anyway.

**Test.** `FollowTest.advertisesRangesToFfmpegThatConnectsBeforeTheFirstFlush` failed before.
