# A rebalance moved chunks from three zones into two

**Found by** an independent, model-run test of placement and repair. After two servers had joined one of three buildings, a rebalance took a third of the chunks out of another building.

**Cause.** Unequal zones need not be distinct for a new chunk, and moves and deletions used the same ranking.

**Fix.** They always count zones. A decommissioned server likewise keeps a chunk's only replica in a second zone until it is replaced there.
A rebalance also ends if its targets lack the headroom; it used to wait forever.

**Cost.** Unequal zones balance less evenly, and some chunks stay outside their replica sets.

**Tests.** `ZoneChangeTest.rebalanceKeepsThreeZonesAfterOneHasGrown`, `SpreadPropertyTest`, `UsableSpaceTest.rebalanceEndsIfItsTargetsLackTheHeadroom`.
