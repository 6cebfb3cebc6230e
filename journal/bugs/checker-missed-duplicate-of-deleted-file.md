# The simulator reported a loss for a replica that was kept as a duplicate

**Found by** the simulator, in one of 40,000 seeds. It was a bug of the checker, and no byte was lost.

**Cause.** A server had the empty replica of an earlier creation attempt on one disk, and the written one on another. The file was deleted permanently. After a restart the
written replica, which has the deletion's fence, was reported as a duplicate. `P1-replica-durability` looked only at the primary.

**Fix.** The check also accepts a duplicate that has that fence and all acknowledged bytes.

**Test.** Seed 24478 of that commit failed before, and passes with the same events.
