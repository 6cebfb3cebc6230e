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
| a marker that is synced before the acknowledgement | Built for the `log` store, and withdrawn: see below. The `file` store would need a new format. |
| files that are filled with a pattern in advance | It works, because an unwritten sector is then not zero, but writes every byte twice. |

**The attempt** is commit `ac1417ef`. Each batch of the `log` store repeats the records of the previous one, so it already is such a marker. A flush was acknowledged only after the
next batch, which could be empty. A start cut each append of a batch without a successor at its first torn packet. That needed no new format. The test below and seed 22072
passed on that store, and no [zeroed sector of an acknowledged flush](zeroed-last-packet.md) went unnoticed. But every flush waits for two syncs in a row:

| Flush wait in ms | Without | With the marker |
|---|---|---|
| `bin/simulate-feeds --servers 12 --seeds 6 NONE`: p50, p99, max | 32, 73, 102 | 69, 123, 149 |
| the same, `NO_LEADER`: max | 108 | 160 |
| `leasefs bench feeds --feeds 22 --rate-scale 0.25 --duration 20s` on real processes, with a modelled hard disk (20 ms per sync), two runs: p50, p99 | 30 to 31, 58 to 63 | 57, 89 to 95 |

The fault test `FeedSimulationTest` then fails: without a leader a flush waits 158 ms, where 150 are allowed and 88 were needed. The second sync cannot overlap the first, and
every member needs it, because any one may be the survivor. So the fix traded one failing fault test for another, and slowed every flush to spare an operator one command after three
faults. Cutting without the marker was not kept either: it turns this wait into a silent loss if the sector was synced and then zeroed.

No acknowledged byte is lost: the alert `recovery_data_missing` names the file, and `leasefs admin accept-data-loss` closes it.

**Test.** `RecoveryDurabilityTest.recoversOnlyReplicaWhoseUnsyncedWriteWasStoredOutOfOrder`, an expected failure.

**Superseded** by [packet version 2](../packet-format.md), which removed these heuristics.
