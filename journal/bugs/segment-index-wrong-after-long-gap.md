# `?indexed` had wrong offsets after a gap of 2 GiB in a track

Found by reading, after a model-run test saw slow seeks in a file of 4.75 GB whose audio stops early.

**Cause.** A `sidx` reference reaches to the track's next fragment, and its size and duration were clamped to 31 bits. A reader sums those fields, so
all later references of the track were wrong. If the track never resumes, only its last size is clamped, and no offset depends on that.

**Fix.** After a size or duration that exceeds its field, the track continues in another `sidx` box, which has its own 64-bit offset and time.

**Cost.** 40 bytes per such gap. The indexed form of such a file changes under the same `ETag`. The slow seeks were not examined.

**Test.** `Mp4IndexerTest.continuesInSecondBoxAfterGapBeyondFieldSize`.
