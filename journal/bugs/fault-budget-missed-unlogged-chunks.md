# The simulator destroyed all three replicas of a chunk that was not logged yet

**Found by** the simulator, in seed 104066. A recovery waited with `recovery_data_missing`, and a reader timed out. No flush of that file had been acknowledged.

**Cause.** The fault budget was wrong. It frees a wiped server once repair has replaced its replicas, but it looked only at logged chunks. A writer had created
a chunk, and its `add_chunks` edit waited 9 s for the paused metadata servers. Meanwhile the three members were wiped one after the other, and then the edit committed.

The system must wait there. Had the edit committed, a flush been acknowledged and the three members been wiped afterwards, the log and the answers to the fences
would be the same. Closing the file would turn that loss into a silently shortened file. Only the writer knew better, and its seal came after the lease had been revoked.

**Fix.** The budget also refuses to damage the only undamaged member of a chunk that is open, or that is created and can still be logged. No checker changed.

**Cost.** The new rule draws no random number, so only a seed that reaches such a fault changes: of seeds 1 to 2,000, only 384 and 1557 have another trace.

**Test.** `FaultBudgetTest`.
