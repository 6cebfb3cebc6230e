# Three zones with one-level names got no standbys, and were never spread again

**Found by** an independent, model-run test of placement and repair. With `zone-a`, `zone-b` and `zone-c`, the loss of a zone and the leader stopped all flushes. Chunks from a maintenance kept two replicas in one zone.

**Cause.** Both rules required zones that contain racks.

**Fix.** They apply whenever servers share a zone. From six one-level zones on there are no standbys, because consecutive reserves share no zone.

**Cost.** Recordings in three to five such zones keep standbys.

**Tests.** `ZoneChangeTest.flushesWithoutLeaderAndOneOfThreeOneLevelZones` and `rebalanceSpreadsChunksOverThreeOneLevelZones`.
