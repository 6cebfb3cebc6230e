# A restart skipped a required split in the last read of a stopping recorder

**Found by** an independent, model-run test of the recorder, for text in the MP4 header of a restarted encoder: none of 500 frames played. Reading suggested the same for a change of the
MPEG-TS program, and a test confirmed that both programs shared a file.

**Cause.** The input after the stop stays in the spool as a remainder. `StreamSplitter.startSegment` divided a remainder only at the start of a stream.

**Fix.** It divides a remainder at every required split.

**Cost.** None.

**Test.** `EncoderRestartDuringStopTest`: `splitsRemainderAfterHeaderText` and `splitsRemainderAtProgramChange`.
