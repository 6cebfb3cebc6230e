# A recovery waits for an operator after a write was stored out of order (open)

Found by the simulator, in 1 of 20,000 seeds; not shown on real processes. Two members of an open chunk were destroyed. On the third, a sync failed, the truncation after it
was never synced, and a power loss kept a later packet of that write but not the first. The file stayed in recovery, and its status timed out.

**Cause.** An intact packet after a hole may follow acknowledged bytes that were damaged. No other replica remains to show that the write was never
acknowledged, so the end of the chunk is unproven. A power loss during any write of several packets can leave the same state, on both stores.

**Not fixed.** Closing at the hole would silently drop acknowledged bytes whenever the hole is real damage. A sync after the truncation would cover only the failed sync, and
can fail too. A fix needs a durable record of where the last write began, which changes the format of a replica. No acknowledged byte is lost: the alert
`recovery_data_missing` names the file, and `leasefs admin accept-data-loss` closes it.

**Test.** `RecoveryDurabilityTest.recoversOnlyReplicaWhoseUnsyncedWriteWasStoredOutOfOrder`, an expected failure.
