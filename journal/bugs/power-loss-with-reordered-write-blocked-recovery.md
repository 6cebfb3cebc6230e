# A power loss of all three members left a file in recovery

**Found by** an independent, model-run test of the servers, on real processes with an emulated power loss. Each member kept the second packet of an unacknowledged flush, and lost a
different block of the first. No disk was lost, but the file waited with `recovery_data_missing` until `accept-data-loss`. With random holes, 3 of 64 files did.

**Cause.** A scan looked for a torn write only after the last intact packet. Any intact packet after a hole left the chunk's end unproven, also with all three replicas present.

**Fix.** A scan classifies each hole like a tail: it may be torn if it has a sector of zeros and nothing proves that it was synced. The answer to a fence says so if that holds for
all holes, and at most one flush point follows the first. If all three members say so, the packets that none of them has were never acknowledged, or were lost on all three.
The recovery then closes before them.

**Cost.** One field in the answer, which is not stored. Zeroed sectors in the same packet of the last flush on all three servers, with a restart of all three, now count as a torn write, as they already did in
its last packet. That is beyond P1. The recovery still waits if a heartbeat had reported that flush, or if a later batch of the `log` store proves its sync.

**Limit.** The recovery still waits if two flushes follow the hole, because the `file` store cannot tell them from old, acknowledged ones, or if a member is lost
([why](recovery-waits-after-reordered-write.md)).

**Test.** `ReorderedWriteTest`, which also expects the failure with two flushes.
