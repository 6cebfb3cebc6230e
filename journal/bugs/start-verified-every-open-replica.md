# A start verified every open replica first

**Found by** arithmetic in [the work on the inventory](../inventory.md), and then by an independent, model-run test of the limits: a server with 5,570 open replicas
was live 27 to 42 s after a kill.

**Cause.** The load read and synced every open replica, and the replay read all that the journal retained, up to 8 GiB, to find the tables between the packets.

**Fix.** No operation judges or changes a replica before it is verified, and nothing else waits for that. The journal repeats its tables in summaries.
[open-replicas.md](../open-replicas.md) has the design.

**Cost.** The verification now shares the disk with new feeds, so it takes about twice as long. `wait-until-safe` and a maintenance wait for it.

**Tests.** `ManyOpenReplicasTest.storeStartsWithinItsTargetAfterCrash`, both `UnverifiedReplicaTest`s, `TableSummariesTest`, and the planted mistakes
`fence-precedes-verification` and `report-omits-unverified-flag`.
