# One fast upload purged the trash at 7% free space

**Found by** an independent, model-run test of the trash. The manual's threshold is 1%.

**Cause.** An undocumented rule kept 30 s of the peak write rate free, up to 10% of the capacity.

**Fix.** Only the documented thresholds start an eviction. The write rate still decides how much one round evicts.

**Cost.** A cluster that writes 1% of its capacity within seconds reaches its end before the space returns. Its writers then wait.

**Test.** `ShortageEstimatorTest` failed before.
