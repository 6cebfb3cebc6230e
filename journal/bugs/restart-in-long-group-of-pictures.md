# A restart of `record` begins a file between key frames in a very long group of pictures (open)

**Found by** an independent, model-run test of the recorder: 20 Mbit/s, a key frame every 4 s, and `--spool-size 32MiB`. Ten frames decoded in neither file.
No byte was lost. With the default spool it takes 1 GiB without a key frame.

**Cause.** The spool keeps the input from the last key frame on. So that a stream without key frames cannot fill it, `StreamSplitter.selectCheckpoint` gives that
key frame up once it is a quarter of the capacity back.

**Not fixed.** No fix was built. A group that exceeds the spool cannot be kept in any case. Giving the key frame up only when the spool is full would cover the rest.

**Test.** `StreamSplitterTest.losesNoFrameAfterCrashInGroupOfPicturesAboveQuarterOfSpool`, an expected failure.
