# A watcher delayed its client's edits by 8 s at a failover

**Found by** an independent, model-run test of the clients and connectors, on real processes.

**Symptom.** When the leader hung, a client with a `ChangeFeed` needed 8.1 s for an edit, and one without 0.4 s.

**Cause.** The client took the 5 s of an empty long poll for the leader's response time, and waited accordingly before it searched for another leader.

**Fix.** A long poll gives no sample, and counts as late only after the time for which a leader may hold it.

**Cost.** A client with only a poll pending notices a hung leader after up to 5 s.

**Test.** `ChangeFeedTest.longPollDoesNotDelayTheSearchForAnotherLeader`.
