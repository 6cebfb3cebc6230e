# A signal just after a recorder's restart repeated frames

Found as a lead by a model-run load test of the recorder: 15 to 23 frames of MPEG-TS were in two files after rapid kills and signals.

**Cause.** A restarted recorder that had not yet read from stdin stopped at once, at the last boundary of the killed recorder's input. The first read
takes some hundred milliseconds on a busy machine. The next recorder had to start at the key frame before that boundary. The format played no part.
The scan of the spool also counted as a pause of the input, which allows a flush or a stop between key frames.

**Fix.** Such a recorder waits for the next key frame like any other, and the pause is measured from the end of the scan. A spool that holds only a
remainder has no file to end, and still stops at once.

**Cost.** Without input, that stop takes up to 2 s.

**Test.** `StreamSplitterTest.stopBeforeFirstReadAfterCrashWaitsForKeyFrame`. On real processes, two signals at the start of the reader's thread
repeated 56 of 600 frames before the fix. The logs of the load test were not kept, so its repeats are attributed to this cause by their order of faults only.
After the fix, the same case repeated none.
