# Capture times hid the other footage of their file

**Found by** independent, model-run tests of clients and of footage by time.

**Symptom.** After `put` and `record --append`, or in the other order, no timeline or clip had the frames without capture times.

**Cause.** Only a file without any run got an estimate.

**Fix.** Each range of bytes without marks gets one. It ends where the next marks start, or else at the modification time.

**Cost.** Two small reads per such range.

**Test.** `OverlappingFootageTest.estimatesBytesOfFileThatHaveNoMarks`.
