# A revoked client could query the length of an open chunk

Known from the design.

**Cause.** A query accepted a grant of any age, because a watch lasts as long as its chunk is open.

**Fix.** A query checks the grant's expiry, and a watch checks it before each view. The client then opens the watch again at once, with the grant of its latest list.

**Cost.** One more round trip per watched chunk every 30 to 60 s. A follower of an earlier release sees that one flush up to 1 s later.

**Limit.** A chunk server that is cut off from the leader learns of no revocation. Unlike reads, its queries go on after 150 s: only a head knows
the exact length, so refusing them would block every `stat` of its files while their writers continue.

**Tests.** `GrantTest.refusesQueryWithExpiredGrant` and `AccessControlTest.revokedFollowerStopsSeeingFlushesAndOtherFollowerSeesEachAtOnce`.
