# After a dead zone returned, recordings stayed in the other

**Found by** an independent, model-run test of placement and repair. A minute after one of two buildings had returned, `fsck` and `wait-until-safe` passed. The loss of the other building then left no byte of the live recordings.

**Cause.** The zone level came from the servers in service, so the remaining building's racks counted as zones and its pipelines were not marked. Nothing checked the zones of open chunks.

**Fix.** `ZoneLevels` derives the level from all registered servers. `Topology.isConcentrated` judges sealed and open chunks for repair, the status and `fsck`.
A mark cannot foresee a building that is added later, so `PipelineEvictor` has the head end such a chunk's stream, without naming a suspect. Marking every pipeline with a common outer level was rejected: those writers would request pipelines forever.

**Cost.** While one zone is left, each writer requests a pipeline every 1 to 3 s, as it did for a silent zone. A writer that alone cannot reach the second zone replaces its chunks once per change of the servers or the leader, which can delay a flush by over a second.
Ending every such chunk was tried, and delayed that writer's flushes again and again.
Chunk servers of release 0.4.0 ignore the command. `fsck` now also fails for chunks in one zone, or with a replica on a decommissioned server.

**Tests.** `ZoneChangeTest`, `SpreadPropertyTest`.
