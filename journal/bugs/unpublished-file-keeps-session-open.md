# One unpublished file keeps all recordings of a dead gateway open

**Found by** an independent, model-run test on real processes. With three of six chunk servers down and a restarted leader, a dead gateway's recording stayed open for over 70 s
with a `lease.timeout` of 5 s, until a fourth server returned. Without a manifest upload in progress it closed in time. No byte is lost, and no alert names the cause.

**Cause.** It is the cost of [keeping an unpublished file](old-directory-expired-files.md#an-unpublished-file) until most chunk servers have confirmed the log.
`Leader.mayExpireSession` decides for a whole session, and a gateway has one session per token.

**Still open.** No fix was attempted: revoking only the other leases needs a new kind of edit. Undoing the earlier fix would delete uploads that a lost edit has published.
The wait ends after `partition.hold.timeout`, or with `recover-lease`, a takeover or `declare-dead`.

**Test.** `TrashTest.newLeaderClosesOtherFileOfSessionWithUploadWhileMostChunkServersAreAwaited`, an expected failure. `newLeaderEndsSessionWithoutUploadWhileMostChunkServersAreAwaited` is its control.
