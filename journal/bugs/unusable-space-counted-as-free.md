# Space that no chunk could get counted as free

**Found by** an independent, model-run test of placement and repair. A decommission or a maintenance of one of the three servers with space failed all feeds. A suspended upload let a `put` take the headroom. With unequal servers, `space_low` never preceded `cluster_full`.

**Cause.** Each place counted for itself: full servers as usable, the whole trash as evictable, and free bytes as if a chunk needed one server.

**Fix.** All use `SpaceBudget`. The commands are refused if they would leave less than half of the headroom. Only evictable trash counts, and a bulk writer waits while an incomplete view keeps it from being purged.

**Cost.** Such a command needs space first.

**Test.** `UsableSpaceTest`.
