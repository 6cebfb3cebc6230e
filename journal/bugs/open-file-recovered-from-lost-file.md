# An open file with a reissued id was closed with the lost file's bytes

**Found by** an independent, model-run test of [the fix for closed files](reissued-id-read-as-the-lost-file.md). A recording was open at `accept-metadata-loss`,
and was closed with the length and the bytes of the lost file that had the same id.

**Cause.** After a raise of the generation, a recovery prefers sealed replicas to the logged pipeline, because the lost log may have sealed the chunk.
It compared their versions by generation only.

**Fix.** It ignores a sealed replica of another lease than the pipeline's, also if it had already chosen that replica when the pipeline reports.

**Cost.** None.

**Test.** `ReissuedIdTest.recoversOpenFileFromItsOwnPipeline`.

**Still open.** Only the pipeline's replicas tell its lease. If all three are absent and the lost file has sealed every open chunk index, nothing makes the recovery
wait (`waitsForAbsentPipelineIfLostFileIsLonger`, an expected failure). The file's own replicas stay as unknown ones. Not tried: logging the writer's epoch with the recovery.
