# A leader on an old directory discarded files before it could notice the loss

Found as a lead by an independent, model-run test of the operator's tools. The simulator confirmed that a leader without any chunk server purges the trash.

**Cause.** Only a chunk server reveals that the log is an old copy. Until one connected, the leader ended sessions, applied retention and purged the trash.
The lost edits may have published such an upload, restored the file or put it on hold. `accept-metadata-loss` suspends expiry, but would then have deleted
the replicas of the files that were already gone.

**Fix.** Nothing expires in a term until a chunk server has accepted it, unless none is registered.

**Cost.** A new leader without any chunk server ends no session. No recovery could finish there either.

**Test.** `TrashTest.newLeaderDiscardsNothingBeforeAChunkServerHasConfirmedItsLog`.

## A stale chunk server

**Found by** reading, as the twin of [the same gap in backups](backup-of-unconfirmed-log.md). A server that stopped before the lost edits confirmed the old log too.

**Fix.** Retention and the trash wait until most registered servers have accepted the term, or the view is complete.

**Cost.** Expiry is late while half of the servers are silent after a failover. Such a leader could delete no replica anyway.

**Limit.** Once the leader has declared the absent servers dead, after `partition.hold.timeout`, it takes its log for current.

**Test.** `TrashTest.newLeaderPurgesNothingWhileMostChunkServersAreAwaited`.

## An unpublished file

**Found by** reading, and reproduced in the simulator. Sessions still ended after one confirmation, because lease recovery must go on while most servers are down.
That deleted an upload which a lost edit had published.

**Fix.** A session whose end would delete a file waits like retention does. Other sessions end as before, also one whose upload goes to the trash.

**Cost.** While half of the servers are silent after a failover, the other files of such a session stay open too, for up to `partition.hold.timeout` and one more lease timeout.
`recoverLease`, a takeover and `declare-dead` end that wait. Revoking only those other leases would need a new kind of edit.

**Tests.** `TrashTest.newLeaderDiscardsNoUploadWhileMostChunkServersAreAwaited` and `newLeaderEndsSessionWithoutUploadWhileMostChunkServersAreAwaited`.
