# Text after a restored MP4 fragment makes a restart discard that fragment (open)

**Found by** an independent, model-run test of the recorder. `record` restarted inside the last `mdat` box, and the pipe held its end and then a status line. 25 unacknowledged frames were lost, with exit status 0.

**Cause.** `ContinuationCheck` takes any invalid element before the next `moof` or `mdat` header for missing input. It accepts text only at the restart offset.

**No fix.** Accepting text at the predicted end of the fragment was considered, but not implemented. After a real gap, that offset can lie in text inside a frame, such as the version string of x264,
and a wrong continuation stores a damaged fragment. The check would have to wait for the header after the text. **Cost:** none.

**Test.** `TextBetweenElementsTest.keepsRestoredFragmentBeforeText`, an expected failure.
