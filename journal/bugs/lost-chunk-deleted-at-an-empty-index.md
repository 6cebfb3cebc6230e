# `accept-metadata-loss` deleted a chunk of a lost file

**Found by** an independent, model-run test of the operator's tools. After a start from an old directory, a new recording got a lost file's id and was
closed. After `accept-metadata-loss` and a restore, the lost file lacked a chunk, or closed short without an alert.

**Cause.** The new file's close sealed its reserved chunks empty. The log keeps no version of an empty chunk, so every replica at such an index counted
as stale. A corrupt replica of another lease was deleted too, because its report has no extent.

**Fix.** A replica of an earlier generation that has packets counts as unknown if its chunk is empty, or has the version of another lease.

**Cost.** Stale replicas of empty chunks that exist at a raise of the generation stay until `delete-unknown-replicas`.

**Tests.** `ReissuedIdTest.keepsLostChunksAtTheIndexesOfEmptyOnes` and `keepsCorruptReplicasOfLostFile`.
