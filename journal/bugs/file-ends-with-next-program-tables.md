# The file before a change of PIDs ends with the new program tables

**Found by** an independent, model-run test of the recorder on real processes. `ffmpeg -map 0` and `-map 0:v` exited without a frame on that file. The default selection and `-map 0:v:0` play all of it.

**Cause.** The [split at the change](codec-change-shares-file.md) is at the key frame, after the new tables. ffmpeg reads the file's end for its duration, and adds their streams without parameters.

**Still open.** No fix was attempted. The file would have to end before the tables, which may be flushed before the key frame arrives.

**Test.** `PidChangeTest.fileBeforeChangePlaysWithAllVideoStreams`, an expected failure.
