# Replacing a silent or slow leader

## Problem

A hot failover took 0.9 s with 2,500 chunk servers, and the target is 0.5 s. A leader whose disk was capped at 10
operations per second held all edits for 4.3 s and kept leading. No slow disk or link of one member may hold edits for
over 1 s.

Unless a table says otherwise, the figures are single faults on three virtual machines of 8 cores, with TLS, 312 M chunks,
2,500 emulated chunk servers and 9,000 sessions. A wait is that of `bench edits`, and counts from when the edit was due.

## A slow disk

JRaft commits an entry once any majority has synced it, so a leader's own disk is not on the path of an edit. By JRaft's
source, it refuses entries once 4,096 appends wait for that disk, which takes a few seconds at full load.

| Option | Result |
|---|---|
| Hand over after one slow sync | Not built. Members that share a disk or a storage array would pass the leadership around. |
| Hand over when an entry has been committed, but not synced locally, for 500 ms | Chosen. It compares the leader with a majority, and needs no message. With 10 operations per second the successor led after 0.6 s, and no edit waited over 250 ms at 20,000 edits/s. |

The check has its own thread, because the maintenance thread deletes files and measures free space on the same disk.

## A slow link

The first guess was that followers would time out by themselves, since a heartbeat is sent only after the previous
response. That holds for some faults. With a moderate delay, pipelined appends keep arriving, and the leader serves
half of the load.

| Leader's link, at 20,000 edits/s | Longest wait before | With `SlowLinkDetector` |
|---|---|---|
| 100 ms of delay | not run | 0.88 s |
| 150 ms of delay | 6.5 s after 10 s, and growing | 1.07 s |
| 250 ms of delay | not run | 0.44 s; the followers timed out first |
| 20 Mbit/s | 0.99 s; the followers timed out | not run |
| 10% loss | 0.68 s; it kept leading | not run |

The runs of the last column had uncommon traps disabled, and a median wait of 20 ms instead of 8.

A transfer needs three round trips over the slow link, so the leader falls silent instead, and the followers elect. It
does so only after a majority has measured round trips among themselves that are four times shorter, so a group whose
links are all slow keeps its leader.

## The election timeout

A fixed timeout of 200 ms was not tried: collector pauses of 180 ms had been seen on shared cores, and a spurious
election makes 9,000 clients reconnect. The timeout is now twice the longest recent gap between heartbeats, from 200 to
350 ms, so a starved group behaves as before. Followers then time out at different moments, and JRaft refuses the earlier
one's pre-vote, so the watchdog repeats it four times at intervals of 40 ms.

From the signal to the new leader took 260 to 375 ms in eight failovers. In about ten minutes of load, each election
followed a fault or a command.

## The first leadership of a process

| Successor | 500 edits/s | 20,000 edits/s |
|---|---|---|
| has led before | 0.37 s, 0.34 s | 0.45 s |
| leads for the first time | 0.75 s | 1.20 s, 1.17 s |
| the same, with uncommon traps disabled | | 1.02 s |
| restarted 25 s earlier, and still replaying | 2.5 s | |

A profile of a first leadership showed uncompiled code and class initialization: 30 ms for the sessions' deadlines,
65 ms to queue the term for 2,500 chunk servers, more to send it, and 300 ms for the 14,000 edits that had waited.

- `PositionAnnouncer` now paces the term's announcement, so that edits come first.
- A member with more than 500 unapplied entries withholds its pre-vote for 700 ms. This was not timed.

`bench failover --tls --chunks 3120000 --chunk-servers 2500 --leases 9000 --rate 500`, alternating on an idle machine of 32
cores. It measures all changes together. Its faults come a few seconds after a start, when the timeout is near its maximum.

| Seconds | Release 0.1.0 | Now |
|---|---|---|
| first edit after a kill | 0.80, 0.78, 0.85 | 0.58, 0.66, 0.62 |
| first edit after a pause | 0.87, 0.64, 0.60 | 0.59, 0.58, 0.53 |
| edit, read, allocation and a lease recovery | 0.90, 0.86, 0.92 | 0.65, 0.77, 0.68 |
| spurious elections | 0 | 0 |

So 0.5 s holds only for a process that has led before. The remaining 200 ms need a leader path that is compiled before
the election: an ahead-of-time cache, or a rehearsal on a throwaway state. Neither was built.

## A leader path that is compiled before the election

JDK 25 stores method profiles in its ahead-of-time cache, and compiles a class's hot methods when the class is initialized. So
`MetadataTrainingRun` leads several terms under load, and a server initializes its classes in the background after its start.
The two were measured only together, with a training run of four terms; the final one has three, and about half the edits.

`measure-metadata-group --failovers 4` on virtual machines of 8 cores, at full size with TLS. The table has the longest wait of
any edit in ms. The run with the cache at 500 edits/s also gave compilers and workers a low priority, which was not kept.

| Fault | Successor | 500 edits/s, no cache | 500 edits/s | 20,000 edits/s |
|---|---|---|---|---|
| killed | leads for the first time | 750 | not measured | not measured |
| paused | leads for the first time | 490, 438 | 449, 440 | 696, 802 |
| killed | has led before | 404 | 394 | 495 |

The load started late, so two first kills fell into its warm-up; the script now starts it at a fixed time. These few runs do not
resolve a gain of the cache. The successor led 0.23 to 0.36 s after the signal, and there was no other election. So 0.5 s
holds at 500 edits/s, except in one kill without the cache. At 20,000 edits/s a first leadership needs another 0.4 to 0.5 s for the
clients' new connections and the 6,000 edits that have queued up, against 0.25 s for a later one. That was not profiled again.

The run at 20,000 edits/s failed its final check of the renamed files. The script had started its next load, which renames the same
files, 23 s earlier; it now waits for the check.

A refused connection could reveal a killed leader before the timeout. That was not built: the kernel closes a process's sockets only
after it has freed its heap, and a paused leader sets the worst case anyway.

## Telling the followers

A leader with a slow link fell silent, and the followers then waited for their election timeout, which its slow heartbeats had
raised to 350 ms. It now also sends each a probe that names its term, after which 20 ms of silence suffice.

| Delay on the leader's link, at 20,000 edits/s | Longest wait before | Now |
|---|---|---|
| 100 ms | 0.88 s | 0.75 s, 0.35 s |
| 150 ms | 1.07 s | 0.62 s, 0.58 s |
| 200 ms | not run | 0.72 s |
