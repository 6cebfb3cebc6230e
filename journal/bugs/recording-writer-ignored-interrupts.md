# `RecordingWriter.write` ignored interrupts

**Found by** an independent, model-run test of the Java client. With a full buffer, the thread was still blocked 15 s after its interrupt.

**Cause.** It waited with `join`.

**Fix.** An interrupt ends the wait. The pending writes read the caller's buffer, and the scanner has passed them, so the stream is aborted, and the file ends at a flushed boundary.

**Cost.** Unlike a plain stream, a recording cannot go on after the interrupt.

**Test.** `InterruptedRecordingTest`.
