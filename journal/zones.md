# Zones

## Problem

`failure.domain` was one name. With racks as domains, a building of three held all replicas of 3.6% of the chunks, and so of a chunk in 89% of the
recordings. With buildings as domains, every pipeline and every reserve had a member in each. A cut then left each feed waiting for a new chunk,
and so for a new leader: 750 to 810 ms.

## What a zone is

A zone is the outermost level at which the servers in service differ. Flat racks are then zones of their own, so their behavior is unchanged, and
`eu/building-1/rack-7` needs no special case. Treating all servers without a path as one unnamed zone was rejected: after the first rack is
relabelled, it would have received a copy of nearly every chunk.

## How a flush survives a zone

Only the first row was built and measured. The others are calculated for a feed of 8 Mbit/s, which has five reserves.

| design | chunks on one replica without a zone | cost |
|---|---|---|
| **three zones per chunk, and three empty standbys** | none | three empty chunks per five full ones: 60% more chunk indexes at 16 bytes each, and 1 to 2% more syncs |
| every pipeline omits one zone, in turn | a third | none, and half the traffic between buildings |
| standbys that also take data | a fifth | none |
| either of those, with a later move to three zones | none, once moved | 20 to 33% more writes |

Two zones per chunk was the first plan, because it needs no change of the writer. But with a third of the chunks on one replica, any server that restarts
during the outage makes recordings unreadable. The repair of a destroyed building takes 37 hours, in which some disk fails with a probability of about 10%.
Standbys cannot simply be kept, because chunks are used in index order. A 32-feed run created 192 chunks at its start in place of 96.

## Flush waits

`bin/simulate-feeds --zones 3 --servers 12 --seeds 8 zone_cut_off`, each step on top of the one before:

| | p99 | worst ms |
|---|---|---|
| standbys | 216 | 308 |
| probe the reserves 10 ms after the active pipeline, not 40; accept a standby with a slow disk | 246 | 315 |
| create no reserves for 1 to 3 s | 247 | 318 |
| seal nothing in that time either | 211 | 263 |
| discard a probe when the chunk is created | 151 | 193 |

The first guesses were wrong: detection was not the limit, and the disks were busy with the deletion of the skipped reserves, not with their replacement.
The chunk store changed before the last row, and left the row before it at 263 ms on the seed that was repeated. The last row was an old bug. 40% of the
feeds hedged after 160 ms in place of 90. A probe that was sent during a creation had been completed by the answers to a later one, so the creation's time
counted as a round trip and doubled the probe delay.

Real processes on loopback with modelled hard disks, nine servers and 32 feeds, with the leader's building paused, on a shared and often overloaded machine:

| | worst flush wait, ms | files with a chunk in one building |
|---|---|---|
| 0.3.0 | 810, 807 | 0 and 14 of 40. The first run had an unreadable live file |
| standbys | 188, 188, 769; 780 with a round trip of 5 ms and no idle CPU | none |
| all five steps | 163, 810, 721 | none |

Three more runs were void, because flushes took seconds before the fault. The last two figures followed flushes of 2 s a few seconds earlier. The hedge
delay follows the disks, and was still long. A test with slow disks reproduced that, and a silent pipeline is now hedged at its probe's timeout. That changed
no figure of the simulated overload, stalls or packet loss. The probe delay itself still grows when the CPU is starved.

With two zones every pipeline needs both, so a cut still waits for a leader. So does a file in its first few hundred milliseconds, before it has its standbys.
