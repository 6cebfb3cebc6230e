# A restart of `record` began a file between key frames in a very long group of pictures

**Found by** an independent, model-run test of the recorder: 20 Mbit/s, a key frame every 4 s, and `--spool-size 32MiB`. Ten frames decoded in neither file.
No byte was lost. With the default spool it took 1 GiB without a key frame.

**Cause.** The spool keeps the input from the last key frame on. So that a stream without key frames cannot fill it, the splitter gave that
key frame up once it was a quarter of the capacity back, although the spool had room.

**Fix.** A flush that far from its key frame only names a fallback. The spool moves its checkpoint there once it is seven eighths full, or its disk
nearly full, and `record` says so at that moment. An outage therefore has as much space as before.

**Cost.** A stream without key frames occupies up to seven eighths of the spool, and the file after a restart repeats that much.

**No fix is possible for the rest.** A group of pictures that exceeds the spool cannot be kept, and a recorder's token cannot read it back from the cluster.

**Test.** `StreamSplitterTest.losesNoFrameAfterCrashInGroupOfPicturesAboveQuarterOfSpool` and `releasesKeyFrameBeforeItFillsTheSpool`.
`losesNoFrameAfterCrashInGroupOfPicturesThatFillsTheSpool` shows the rest, as an expected failure.
