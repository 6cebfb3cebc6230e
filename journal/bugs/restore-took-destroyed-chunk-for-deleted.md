# A restore closed a file short, without an alert, after its servers were destroyed

**Found** as a lead by an independent, model-run test of restores: with four of six chunk servers destroyed, a file closed at length 0. The simulator
reproduced it.

**Cause.** A restored recovery takes a chunk that no server has for a reserve that the lost log deleted. It did so even if no member was left to answer.

**Fix.** That needs the answer of at least one member. Otherwise the recovery waits with `recovery_data_missing`, as it does without a restore.

**Cost.** A file also waits for `accept-data-loss` if the three destroyed servers held only one of its reserves.

**Test.** `RestoreTest.waitsWithAlertIfEveryMemberOfARestoredChunkIsDestroyed`.

**Still open.** All three replicas can be destroyed while a member answers: the lost log had moved the chunk, or the member has lost one of several disks.
The answers are then those of a deleted reserve, which nearly every recording has, and only the lost log knew the difference. Waiting would stop every
recovery after every restore. The expected failure `waitsIfEveryHolderOfAMovedChunkIsDestroyed` shows it.
