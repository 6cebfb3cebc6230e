# A restart in the last packets of MPEG-TS makes a following MP4 or Matroska stream unplayable (open)

**Found by** an independent, model-run test of the recorder. 202 of 300 frames did not play, and `record` reported a stream after binary data.

**Cause.** `TransportStreamParser.checkContinuity` reports another stream at the first missing sync byte, unless a timestamp precedes it. The last packets then start a stream without a format.

**No fix.** Accepting the packets before the missing sync byte was considered, but not implemented: one or two sync bytes also match unrelated input, so the check would have to find the next header too. **Cost:** none.

**Test.** `TextBetweenElementsTest.startsFileAtHeaderAfterRestoredPackets`, an expected failure.
