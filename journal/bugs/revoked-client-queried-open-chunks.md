# A revoked client can query the length of an open chunk

Known from the design.

**Cause.** A query accepts a grant of any age, because a watch lasts as long as its chunk is open.

**Failed attempt.** A query checked the grant's expiry, a watch checked it before each view, and the client reopened the watch with its latest grant. That worked for
this release's clients. An independent, model-run test of the upgrade then found that every follower of 0.2.0 froze silently within 60 s: it keeps a chunk's first grant for
all its queries. That is worse than the leak, so the change was undone.

**Why it stayed.** On the wire, a valid follower of 0.2.0 and a revoked client send the same query. A flag for new clients would not bind an adversary. The check can return in
the first release that need not serve followers of 0.2.0 during its upgrade; those of 0.3.0 already query with their latest grant.

**Considered.** Expiring only the grants from before the last revocation would freeze those followers at the revocation of any token. Binding each grant to its token would spare them, but every chunk
server would then need the set of valid tokens, up to date across restarts. That new protocol was not built.

**Fix.** 0.4.0 supports no client before 0.3.0, so the undone change is back. A follower of 0.3.0 reopens an expired watch with its next chunk list, and this release does so at once.
On real processes, with 480 flushes in two minutes, the follower of 0.3.0 was late at two expiries, by up to 0.74 s, and this release's never by 0.3 s. An earlier run with TLS, on four
overloaded cores, had a worst delay of 5.2 s, which may have been the follower's start.

**Tests.** `GrantTest.refusesQueryWithExpiredGrant`, `AccessControlTest.revokedFollowerStopsSeeingFlushesAndOtherFollowerSeesEachAtOnce`.
