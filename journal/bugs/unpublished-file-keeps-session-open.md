# One unpublished file keeps all recordings of a dead gateway open

**Found by** an independent, model-run test on real processes. With three of six chunk servers down and a restarted leader, a dead gateway's recording stayed open for over 70 s
with a `lease.timeout` of 5 s, until a fourth server returned. Without a manifest upload in progress it closed in time. No byte is lost, and no alert names the cause.

**Cause.** It is the cost of [keeping an unpublished file](old-directory-expired-files.md#an-unpublished-file) until most chunk servers have confirmed the log.
`Leader.mayExpireSession` decides for a whole session, and a gateway has one session per token.

**Fix.** From log version 8 on, a session's end moves such a file to the trash, whose purge already waits for the confirmation. The expiry then needs no decision per session.
A writer's own abort still removes the file at once, so a failed `put` leaves nothing.

**Cost.** The bytes of a killed `put` stay for the trash period, unless space is short, and its chunks need a lease recovery. Until the log has version 8, all sessions wait as an unpublished file did.

**Test.** `TrashTest.newLeaderClosesOtherFileOfSessionWithUploadWhileMostChunkServersAreAwaited`.
