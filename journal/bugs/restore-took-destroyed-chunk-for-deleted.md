# A restore closed a file short, without an alert, after its servers were destroyed

**Found** as a lead by an independent, model-run test of restores: with four of six chunk servers destroyed, a file closed at length 0. The simulator
reproduced it.

**Cause.** A restored recovery takes a chunk that no server has for a reserve that the lost log deleted. It did so even if no member was left to answer.

**Fix.** That needs the answer of at least one member. Otherwise the recovery waits with `recovery_data_missing`, as it does without a restore.

**Cost.** A file also waits for `accept-data-loss` if the three destroyed servers held only one of its reserves.

**Test.** `RestoreTest.waitsWithAlertIfEveryMemberOfARestoredChunkIsDestroyed`.

## A member answers

All three replicas can be destroyed while a member answers: the lost log had moved the chunk, or the member has lost one of several disks. The answers are then those
of a deleted reserve, which nearly every recording has.

**Cause.** The log has a flush point only from the last seal, so the backup did not say that the chunk held bytes.

**Fix.** A backup waits 1 s for heartbeats, and stores the flush points that the heads have reported as those of the open files. A recovery never closes below a stored
flush point, so the file waits with `recovery_data_missing`. The image format is unchanged. Counting destroyed servers was rejected: it misses lost disks, and after
any three replacements it would stop the recovery of every file with an unused reserve.

**Cost.** A backup takes 1 s longer. A file that was open with flushed bytes at the backup, and was then deleted permanently, now waits for `accept-data-loss` or `rm`, where it
used to close short.

**Limit.** The backup proves only the flushes that its leader has heard of. It lacks those after it, which a restore does not promise to keep if their three replicas are gone. It also lacks a
last flush whose head died before its next heartbeat, or since which every metadata server has restarted; a recovery without a restore has the same limit.

**Tests.** `RestoreTest.waitsWithAlertIfEveryMemberHasLostTheDiskOfARestoredChunk` and `waitsWithAlertIfOnlyTheNewHoldersOfAMovedChunkAreDestroyed` fail without the
recorded flush points. In `waitsIfEveryHolderOfAMovedChunkIsDestroyed` the destroyed servers are also all members of a reserve, so the first fix suffices there.
