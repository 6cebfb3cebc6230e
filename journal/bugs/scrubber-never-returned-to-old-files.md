# The scrubber never returned to old files

**Found by** an independent, model-run test of the chunk server. With a retention shorter than `scrub.period`, a damaged old replica was not found in six periods.

**Cause.** The scrubber advanced through the chunk ids by the replica count per period. New ids arrived faster.

**Fix.** The hash of its chunk id gives each replica a fixed slot of the period.

**Cost.** One pass over the table per slot, of which a period has up to 1,024. The replicas of a slot are read together, at `scrub.rate`.

**Test.** `ScrubberTest`.
