# A refused `record` printed a stack trace

**Found by** a model's earlier run, which left no trace text. About 30 refusals of real processes did not repeat it, so the cause comes from reading.

**Cause.** The thread that waits for stdin outlives the recorder's loop. Input that arrived between the close of that loop and the exit made the thread fail.

**Fix.** A task for a closed loop is ignored.

**Test.** `RecorderLoopTest`.
