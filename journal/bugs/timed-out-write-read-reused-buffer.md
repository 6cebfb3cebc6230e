# A timed-out write stored the caller's reused buffer

**Found by** an independent, model-run test of the client libraries.

**Symptom.** With a paused chunk server, `writeAsync(buffer).orTimeout(...)` failed, and the caller refilled the buffer. The closed file
had 262,144 bytes that were never passed to a write.

**Cause.** `WriteBuffer` took a waiting write out of its queue only on `cancel`. `orTimeout` uses `completeExceptionally`.

**Fix.** Every method that completes the future first removes the write, under the lock that the copy holds. As with `cancel`, the
attempt loses if all bytes are already copied. A check of `isDone` before the copy would have left a race.

**Cost.** None.

**Test.** `WriterTest.doesNotReadBufferAfterCallerCompletesWrite`.
