# A leader on an old directory discarded files before it could notice the loss

Found as a lead by an independent, model-run test of the operator's tools. The simulator confirmed that a leader without any chunk server purges the trash.

**Cause.** Only a chunk server reveals that the log is an old copy. Until one connected, the leader ended sessions, applied retention and purged the trash.
The lost edits may have published such an upload, restored the file or put it on hold. `accept-metadata-loss` suspends expiry, but would then have deleted
the replicas of the files that were already gone.

**Fix.** Nothing expires in a term until a chunk server has accepted it, unless none is registered.

**Cost.** A new leader without any chunk server ends no session. No recovery could finish there either.

**Limit.** A chunk server that stopped before the lost edits confirms the old log too.

**Test.** `TrashTest.newLeaderDiscardsNothingBeforeAChunkServerHasConfirmedItsLog`.
