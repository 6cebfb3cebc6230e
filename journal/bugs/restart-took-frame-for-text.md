# After a restart, the recorder took the end of a frame for text

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** `record` was killed 10 bytes before the end of an MP4 fragment or Matroska cluster, and the next one came 3 s after
  the restart. That fragment was lost, and all later input went to a file without a header. The exit status was 0.
- **Cause:** `ContinuationCheck` took any bytes with a line feed and no other control character for another stream if a pause of
  2 s, the end of the input or a new header followed. It did so even if they matched the stored sizes, or followed a known gap.
- **Fix:** A pause decides only if the text is invalid where the stored sizes predict a header. Text that ends exactly at the
  predicted boundary continues the stream; from 256 bytes on, the next input must confirm that.
- **Cost:** Real text after such a restart stays in the spool until it contradicts the stored sizes, the input ends or the spool
  is full. The test that expected one line to be flushed after 2 s now sends more text than the cut element lacks, because one
  line cannot be told from a frame.
- **Test:** `ContinuationCheckTest#continuesStreamThatPausesAfterLineFeed`, `#keepsHeaderIfStreamPausesAfterGapAndLineFeed` and
  `#flushesFragmentWhoseLastBytesAreText`.
