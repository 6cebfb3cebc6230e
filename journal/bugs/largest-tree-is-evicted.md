# `rm -r` of the largest tree purged it at once

**Found by** an independent, model-run test of the trash. With the trash at `trash.max.files` and an earlier tree of 1,100 files in it,
a deleted tree of 3,000 was gone within 2 s.

**Cause.** A deletion measures 1,024 inodes, and the leader measures the rest later. The purger ranked trees by that lower bound, so it
exempted the earlier tree and evicted the new one before its measurement.

**Fix.** Every tree whose size is a lower bound is exempt, like the largest one. Evictions are also logged once an hour now; before,
each one postponed the next warning.

**Cost.** The trash exceeds its limit by the unmeasured trees until they are measured, at 2,048 inodes per tick.

**Test.** `TrashTest.keepsLargestTreeBeforeItIsMeasured` failed before.
