# A recovery waits for an operator after a write was stored out of order (open)

Found by the simulator, in seed 22072 and no other of 100,000; not shown on real processes. The head of an open chunk lost power during
the sync of a batch with two packets. Its disk kept the second, an empty flush packet, and lacks a sector of the first. The two other members
were then destroyed. The file stayed in recovery, and its status timed out.

**Cause.** An intact packet after a hole may follow acknowledged bytes that were damaged. No other replica remains to show that the write was never
acknowledged, so the end of the chunk is unproven. A power loss during any write of several packets can leave that state, on both stores.

**Why it stays.** With one sync per write, a sector that was never written and one that was synced and then zeroed give the same disk. A recovery can
wait in both cases, or drop the write in both.

| Idea | Verdict |
|---|---|
| a sync after the truncation that follows a failed sync | No sync fails on that server in the seed's trace. |
| a record of where the last write began | The `log` store has it, as the replica's last extent. It shows that the hole may be torn, but not that it is. |
| close at a hole of zeros in the last write | A zeroed sector anywhere in the last acknowledged write would then shorten the file without an alert. Now only one in its table or last packet does. |
| the same, only if nothing but an empty packet follows | It would pass this seed, and leave the cause. |
| a marker that is written after the sync, and not awaited | The power loss removes it too, so its absence proves nothing. |
| a marker that is synced before the acknowledgement | It works, but doubles the syncs that a flush waits for, and changes both formats. |
| files that are filled with a pattern in advance | It works, because an unwritten sector is then not zero, but writes every byte twice. |

No acknowledged byte is lost: the alert `recovery_data_missing` names the file, and `leasefs admin accept-data-loss` closes it.

**Test.** `RecoveryDurabilityTest.recoversOnlyReplicaWhoseUnsyncedWriteWasStoredOutOfOrder`, an expected failure.
