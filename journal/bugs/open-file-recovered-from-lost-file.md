# An open file with a reissued id was closed with the lost file's bytes

**Found by** an independent, model-run test of [the fix for closed files](reissued-id-read-as-the-lost-file.md). A recording was open at `accept-metadata-loss`,
and was closed with the length and the bytes of the lost file that had the same id.

**Cause.** After a raise of the generation, a recovery prefers sealed replicas to the logged pipeline, because the lost log may have sealed the chunk.
It compared their versions by generation only.

**Fix.** The raise keeps the file's previous epoch with its recovery, which ignores the sealed replicas of any other lease. A first fix took that epoch from
the pipeline's unsealed replicas. It failed when those were absent, or [already sealed](restore-took-replicas-of-a-reissued-id.md).

**Cost.** One field in image 6.

**Tests.** `ReissuedIdTest.recoversOpenFileFromItsOwnPipeline` and `waitsForAbsentPipelineIfLostFileIsLonger`.
