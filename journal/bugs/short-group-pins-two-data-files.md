# With less than 8 MiB for the spool, `record` can stop reading although the cluster is healthy (open)

**Found by** an independent, model-run test of the recorder on a full disk. It stopped 3.3 MB after a key frame, until space was freed.

**Cause.** `Spool.mayReleaseKeyFrame` never releases a group of pictures of at most 4 MiB, but the group keeps its whole first data file, which has up to 4 MiB of older input.

**No fix.** A lower threshold was considered, but not implemented. It would release the key frames of ordinary groups on a nearly full disk, and the first frames after a restart would then not play. **Cost:** none.

**Test.** `SmallSpoolDiskTest.releasesShortGroupThatSpansTwoDataFiles`, an expected failure.
