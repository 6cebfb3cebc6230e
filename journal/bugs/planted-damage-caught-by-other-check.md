# A planted mistake was first caught by a check that it did not list

**Found by** `bin/plant-mistakes`. `damaged-replica-bounds-length` first violated `availability`, at seed 29.

**Cause.** The mistake hides a replica's damage. By that seed's trace, the leader gets all answers and still waits, as it does for a flush that a heartbeat has reported. It used to lose that flush.

**Fix.** The mistake also lists `availability` and `liveness`. The durability check still catches it: of the 14 failing seeds up to 529, six violate `P1-durability`.

An independent, model-run review noted that nothing then required that check. `damaged-replica-bounds-reported-flush` also ignores the heartbeat, and has the old list. It violates `P1-durability` at seed 29.

**Cost.** None.
