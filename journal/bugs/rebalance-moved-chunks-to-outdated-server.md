# A rebalance never ended beside an outdated chunk server

**Found by** an independent, model-run test of upgrades. The server ran 0.3.0 in a finalized cluster.

**Cause.** Placement asked whether a server is in service, which an outdated one is not. The rebalance asked only whether it is decommissioned, so it chose the empty server as a target for ever, and each copy failed.

**Fix.** The rebalance asks the same question, and does not wait for an outdated server as for an absent one.

**Cost.** None.

**Test.** `UpgradeFinalizationTest.waitsForOutdatedChunkServerAndGivesOneThatReturnsLaterNoChunks`.
