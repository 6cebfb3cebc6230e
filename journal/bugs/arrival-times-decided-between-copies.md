# Arrival times decided between two copies

**Found by** an independent, model-run test of footage by time.

**Symptom.** A clip lacked the last three frames that only the receiver with the lower latency had. After a takeover that appended to the same file, it repeated up to a second.

**Cause.** A copy was compared only if it ended at most 10 ms earlier, and then by its size. One file counted as one recorder, and an appender's earlier time as a step of the clock.

**Fix.** Before a gap, each run that ends within 2.5 s is compared, by its count of frames after a common key frame. A discontinuity that starts at a key frame is searched for a common frame, in any file.

**Cost.** Both copies' last groups are read.

**Tests.** `OverlappingFootageTest`, `FootagePropertyTest`.
