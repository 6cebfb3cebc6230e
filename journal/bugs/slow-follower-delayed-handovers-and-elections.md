# One slow follower delayed handovers and elections

**Found by** an independent, model-run test with a history check, on real processes.

**Symptom.** A leader with a full disk chose its nearest, lagging follower again and again, and creations failed for 17 s. With one follower whose syncs took 3 s, a failover took 36 s.

**Cause.** The first peer to answer took the only transfer, before its log was compared. A candidate gave up each ballot after a fixed time, and each new term cost the slow voter further syncs.

**Fix.** All followers compete within one transfer, and the first that has synced the leader's log wins; in the second half an unsynced log suffices. A candidate keeps its ballot open while it
writes its own vote, or while a member that has granted its pre-vote has not answered.

**Cost.** If that member then hangs, this candidate waits up to 14 s. The others can stand meanwhile.

**Tests.** `DiskFaultTest.leaderWithFullDiskSkipsTheNearestFollowerIfItLags` and `SlowElectionTest.candidateWaitsForSlowVoterThatHasGrantedItsPreVote`.
