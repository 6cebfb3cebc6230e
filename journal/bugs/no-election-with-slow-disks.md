# No leader was elected while a sync took 80 ms

**Found by** an independent, model-run test of the metadata servers. With 80 ms per sync on all servers, or 400 ms on one of
the two survivors, a leader's crash was followed by 87 terms in 60 s without a winner.

**Cause.** A ballot needs two syncs at the candidate and four at a voter. The deadline of a vote request and the
candidate's timer were fixed at 300 to 450 ms. A round trip above 300 ms had the same effect. A voter also restarted its
election timer before its syncs, so it stood against the candidate that it had just elected.

**Fix.** `ElectionBackoff` doubles the candidate's timer after each ballot that yields no leader, up to 14 s. A voter does
not stand for that long, or until the leader's first entry arrives. Vote requests have long deadlines, and a pre-vote that
is granted after the leader was heard again is ignored. Only ballots count, so an outage of a majority lengthens nothing.
Lengthening JRaft's election timeout instead would also have slowed its heartbeats and the next healthy failover.

**Cost.** None for a first ballot. After a split vote, a second split costs 600 to 900 ms in place of 300 to 450 ms.

**Tests.** `SlowElectionTest` and `ElectionBackoffTest`.
