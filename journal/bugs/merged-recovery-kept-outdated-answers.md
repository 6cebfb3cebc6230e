# A restored recovery kept outdated answers of sealed replicas

**Found by** an independent, model-run test of [the merge of sealed and unsealed replicas](fallback-to-rolled-back-replica.md), which caused it. A recovery
went on waiting after a read error had ended, and `accept-data-loss` counted the bytes of a removed server.

**Cause.** Once the recovery asked the unsealed replicas, nothing updated the answers of the sealed ones.

**Fix.** Those answers count only while their server and replica remain. An undecided recovery starts again with the sealed replicas every 15 s if one had
a read error, and [at once](accepted-loss-ignored-restarted-sealed-holder.md) if one has reconnected. It does not ask both kinds at once, because the answers of release 0.2.0 look alike.

**Cost.** None.

**Tests.** `RestoreTest.asksAgainForSealedReplicaBesideUnsealedOnesAfterReadError` and `acceptedLossIgnoresSealedReplicaOfDestroyedServer`.
