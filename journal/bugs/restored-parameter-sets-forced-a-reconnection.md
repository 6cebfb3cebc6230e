# A camera that returned to its first parameter sets was reconnected

**Found by** an independent, model-run test of the fixes for cameras. Release 0.4.0 did not have it.

**Symptom.** A camera that accepts one session changed its resolution and later changed it back, with parameter sets in every key frame. Its working connection was closed, and the
frames up to the next connection's first key frame were lost.

**Cause.** The child inserts its initial parameter sets into a key frame without any. Every return to those sets counted as such an insertion, because the bytes are the same.

**Fix.** A change to or from the initial sets is a defect only if the sets before it lasted fewer than five key frames. That still detects sets that are sent once, or with only some key frames.

**Cost.** A camera that sends new sets with at least five consecutive key frames and then never again is not detected. One that changes back within five key frames is still reconnected.

**Test.** `ParameterSetChangeTest`. [A later fix](stale-description-reconnected-forever.md) has replaced this rule.
