# Bursts of 100,000 feeds

## Problem

The target is 100,000 feeds of 4 Mbit/s in 200 sessions, on 2,500 chunk servers in three buildings. The emulated writers only renewed
their sessions, and held three chunks each. `bench bursts` and `bench failover --sessions` now run the writer's own `ReservePlanner`, and make
every call that it causes. In three zones a feed then holds 6.4 chunks, so there are 1.9 million open replicas, where 0.9 to 1.5 million had been estimated.

The metadata servers, their sockets and the clients' sessions are real. The chunk servers and the packets are modelled, and a replica's creation takes 5 ms.
Neither the ingest servers' heartbeats nor a writer's limit on closes in flight is modelled. All figures are single runs without TLS, unless they say otherwise.

With 100,000 feeds the previous code had not started them after 97 s. So the changes were compared at 30,000 feeds and 1,000 servers, with all
processes on four cores of a loaded machine. "Other edits" are 500 per second from four more clients.

| 30,000 feeds | Loop CPU before, s | After | Worst wait of other edits before, s | After |
|---|---|---|---|---|
| no event, per second | 0.35 | 0.22 | 0.35 | 0.15 |
| takeover of 500 files | 1.8 | 1.3 | 1.6 | 1.2 |
| roll-over of all | 30.0 | 15.1 | 23.6 | 4.2 |
| a building stops | 54.8 | 17.3 | 18.2 | 1.7 |
| it returns | 11.8 | 5.7 | 11.1 | 1.6 |

## Changes

They ran together, so each gain is that of its own frames in the two profiles, in CPU seconds of the loop.

| Cause | Change | Its own gain |
|---|---|---|
| No set and no server can avoid a penalty if a pipeline omits a zone, so each such allocation searched all sets and 64 samples | The search stops at the lowest possible penalty. Failure domains are interned | Placement in a roll-over: 7.6 to 0.9 |
| With a building down, each feed asked for two impossible standbys every 1 to 12 s, for the whole outage | The retry backs off to 32 to 96 s | With the row above, placement after the loss: 37.8 to 7.5. The leader now also ignores a zone that it cannot omit; not timed alone |
| Heads name every lease of their reserves, and each cost the lookup of an inode | One map from file to session, and at most one renewal per session and tick | 2.1 to under 0.5 in a roll-over |
| Each open replica was three objects, all of which a pass revisited. The limits were 500,000 for early reports and 4 million in all | `EmptyReplicaTable`: 24 bytes in one array per file, outside those limits. The pass omits replicas that match their open chunk | The pass without an event: 3% of the loop to under 1%. The collector's threads in a roll-over: 16.4 to 6.2, with the next row. A report is no cheaper |
| Each reported flush allocated two objects that survived a collection | The history changes in place | See above |
| The scans for modification times and for the status visited all files in one task | They are paced, and the status reads the last result | Not timed alone |
| The loop served each connection's whole backlog in order of arrival | [Turns](../docs/design/metadata-servers.md#bursts) for allocations, sessions, connections and large reports | No CPU time. They account for most of the shorter waits |
| 200,000 edits exceeded the queue, and each refusal was repeated after 100 ms | A connection with 32 pending edits is not read while the queue is long | Not timed alone; 30,000 feeds do not fill the queue |

The guess that the objects of open replicas were the main cost was wrong: placement cost more.

| Option | Verdict |
|---|---|
| Delete an empty reserve without sealing it first, which saves one of its three reports | Not built. A hedge can leave packets in a chunk that is sealed empty, and only the answer to the seal shows them |
| Share the refusal of a standby among a client's feeds | Not built. It needs one probing feed per client, and helps no client with a single feed |
| Omit a zone that is down from `Pipeline.zones` | Not built. The writer would seek no standby after the zone's return, until those chunks are used |

## At full size

Three metadata servers on six cores each, and the emulators on the other 14 of an idle machine, with 3.1 million sealed chunks.

| Event | First flush: half, 90%, last, s | Reserves, s | Old replicas gone, s | Loop CPU, s | Other edits: p50, p99, ms |
|---|---|---|---|---|---|
| none, 8 s | | | | 5.1, 5.4 | 3.1, 22; 3.3, 40 |
| takeover of 500 files | 0.49, 0.57, 0.58 | 5.0, 8.1, 9.4 | 9.4 | 6.8 | 3.2, 294 |
| the same, and the leader is killed | 1.24, 1.32, 1.33 | 5.5, 9.0, 10.1 | 10.1 | 7.2 | 4.2, 504 |
| roll-over of all at once | 18.0, 19.4, 19.9 | 40.6, 44.5, 45.6 | 86 | 77 | 35, 5,149 |

After a takeover the reserves are late because a writer postpones them for up to 8 s after a slow edit. The roll-over is bound by the loop. Its first 40 s:

| Work of the loop | CPU seconds | Items | Per item |
|---|---|---|---|
| applying edits, and answering them | 10.4 | about 550,000 | 19 µs |
| reports and heartbeats | 7.6 | about 2.5 million replicas | 3 µs |
| allocations | 6.1 | about 550,000 | 11 µs |
| sending messages | 4.6 | | |
| the loop's queue, requests, reconciliation and passes | 9.4 | | |

The item counts are estimates from the steps that the feeds had taken. A first flush needs four edits and an allocation, so one thread needs at least
8.7 s for all feeds at these costs, and took 19.9 s. The rest went to the steady load and to the old files' replicas. There is no tail: the last feed
came 0.4 s after 90% of them, because the sessions take turns. The top frames are cache misses in hash maps, and the wake-ups of the I/O threads, which
use another 43 CPU seconds.

The other clients waited 5 s because each asked for 125 edits per second, and a session's share was about 100. Recorders open their next files 30 to 90 s
ahead, so only the closes of a real roll-over come at once.

## Failovers and edit rates

| 100,000 feeds | Read, s | Edit, s | A whole lease recovery, s |
|---|---|---|---|
| leader killed | 0.44 | 0.60 | 0.67 |
| leader paused | 0.43 | 0.47 | 0.55 |
| leader killed during a takeover of 500 files | 0.47 | 0.50 | 0.72 |

The target of 0.5 s is missed, by as much as [with 9,000 leases](leader-replacement.md). The first answer takes over 0.4 s, for the election timeout, the election and the
client's search. A recovery then needs two more commits and a round of fences. Those parts were not timed separately.

One run stopped a building and killed the leader 2 s later. All feeds had their reserves again within 35 s. The new leader has no complete view until the building
returns or is declared dead, so it deletes nothing, and the empty replicas of ended chunks accumulate: 770,000 at once.
Another run paused all metadata servers for 20 s and then restarted them. They served after about 15 s and had their view after 34 s, on six cores each of a host that
withheld CPU time. It was stopped before it counted the leases. With 25,000 feeds on 800 servers the same steps lost none. A failover during a roll-over of 100,000 feeds was not measured to its end.

With 312 million chunks, 9,000 feeds, TLS and 8 cores per server, on one machine and one disk:

| Offered edits/s | Completed | p50, ms | p99, ms | Images in that time |
|---|---|---|---|---|
| 20,000 for 48 s | all | 3.5 | 10.9 | none |
| 80,000 for 32 s | 74,000 per second | 10.4 | 2,408 | two |

That run had entries of at most 32 KiB, so that few edits precede another session's in a burst. They allow 3,000 edits in flight, which is too few for 80,000 per second
once a commit takes 37 ms, as it may beside three images on one disk. That is the suspected cause, and entries now have up to 128 KiB. Neither this rate nor the bursts were
measured again.

## What remains

- The steady load keeps the loop two thirds busy, about half of it with sending and receiving single messages. Batching a chunk server's reports of new
  replicas, and several pipelines per allocation, would cut both the steady load and a roll-over.
- Reserves are 84% of all open replicas. Reusing a closed file's reserves for the next file would remove most of a roll-over, but a chunk's id contains its file's.
