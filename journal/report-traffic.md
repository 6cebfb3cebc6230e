# The chunk servers' traffic at the leader

## The problem

With 2,500 servers and 9,000 feeds, the report streams were 86% of the leader's packets. Each server sent two heartbeats per second, and every
creation, seal and deletion of a replica in a packet of its own. Over 40% of all packets were TCP's bare acknowledgements. A roll-over of all feeds then filled a
link of 15,000 packets per second, Raft's messages timed out, and 12 to 14 elections followed.

## The limit

A heartbeat that is answered at once costs the leader two packets in, the heartbeat and the acknowledgement of the answer, and one out. An unanswered one costs one each way.
So 2,500 servers at an interval of 3 s cost 1,667 in and 833 out. Changes are free while they fit the heartbeat's packet.

## Options

`bench bursts` with three real metadata servers, 2,500 emulated chunk servers and 9,000 emulated feeds in 2,000 sessions, without TLS, on a shared virtual machine of 32 cores.
A packet socket counted the loopback packets at an MTU of 1,500. Each row is one run, and all have the writer of commit 2a813c69. "Per feed" is what a roll-over adds to the steady rate.

| | Steady, per second: in; out | Of those, reports | Per feed: in; out | Of those, reports |
|---|---|---|---|---|
| before | 10,236; 8,657 | 8,772; 7,662 | 37.4; 43.2 | 20.1; 25.2 |
| changes and seals share heartbeats of 0.5 s | 9,166; 7,554 | 7,896; 6,681 | 21.8; 26.3 | 0; 2.5 |
| heartbeats of 3 s alone | 4,001; 3,078 | 2,493; 2,059 | 34.5; 38.2 | 14.2; 16.5 |
| **both** | **3,205; 1,875** | 1,664; 832 | 16.3; 15.4 | **0.6; 1.2** |
| both, with the later changes to the clients, and 9,000 sessions | 3,135; 1,790 | 1,660; 830 | 6.5; 9.5 | 0.8; 1.6 |
| target | 4,000; 2,500 | | 10 in | |

Each change solves one of the two problems, and together they reach the limit. With the clients' changes too, and a limit per link and direction:

| Packets per second | Event | Elections, before; now | Last first flush, before; now |
|---|---|---|---|
| 12,000 | roll-over | 40; 0 | unfinished after 132 s; 2.9 s |
| 15,000 | roll-over, leader killed | 15; 1 | 64 s; 3.1 s |
| 15,000 | a third of the servers and the leader killed | 5; 1 | 0.8 s; 1.1 s |

These were not built:

- **An interval of 2 s** costs 2,500 packets in, which leaves the clients and Raft too little of the 4,000. **Over 3 s** comes close to the 5 s after which a chunk server assumes that there is no leader.
  Beyond 2,400 servers the rate therefore grows with the cluster again.
- **The leader polls.** That is one packet in and two out, and the outbound target is the tighter one.
- **Fewer heartbeats for followers.** A new leader needs fresh flush points and liveness at once, and a follower's link carries no clients.
- **Reporting a replica at its first packet.** It would keep every location prompt, but costs three packets per feed of an inline roll-over.

## The design

Each metadata server announces its interval, and each heartbeat states the one that it follows. So the silence timeout is right for each stream, also for a server
of release 0.4.0, and a server sends to an old metadata server what it always did. `HeartbeatSchedule` decides for real and emulated servers alike. `ReportTiming` owns the interval.

| Who waits for a report | What keeps it prompt or right |
|---|---|
| fences, copy and scan results, damage, the replicas of a failed disk | they are sent at once, as before |
| placement and admission: slow, hung or overloaded disks, full journals; decommission and copy rate, which the leader repeats until it sees them | a change sends a heartbeat within 0.5 s |
| a read, `fsck` or repair just after a close | the log names the members, and they count until a heartbeat has passed that edit |
| the copy of a last replica, a seal that cuts bytes, a server that returns | the command is urgent, and the server then sends its changes |
| trash eviction, space reservations, moves, repeated deletes, the seal timeout, the backup's flush points, stall alerts, modification times, the copy window, salvage | each adds the longer interval once per heartbeat that it awaits |
| lease evidence | the interval is at most a third of the lease timeout, and a heartbeat merges all ticks |
| term acceptance, and so the complete view and the confirmations of the log | it is sent at once, to 256 servers per 100 ms |

Up to 400 servers, the seal of stored bytes stays immediate. Deferring it saved nothing that matters there.

## What went wrong

- The repair queue visits a chunk ten times per second, and each visit would have added the same seal to the waiting answer. The sender now remembers a seal for two heartbeats.
- A short file leaves reserves that were never logged. Their deletes were urgent, which brought back a message per file and server. The simulator's check of the message count found it.
- Running the existing scenarios with an interval of 3 s showed that a returning server's seal waited 6 s, while repair had given up on that replica and copied it.

## What it costs at 2,500 servers

| | Before | Now |
|---|---|---|
| a killed server is silent | at once | at once |
| a paused or cut-off server is silent; it is declared dead 5 minutes later | after 1.5 to 2.25 s | after 1.5 to 4.75 s |
| the last replica of a chunk is copied | 5 s after that | the same |
| a server's failed link to a peer, or its free space, reaches placement | within 0.5 s | within 3 s |
| a closed chunk's replicas are reported as sealed | 20 ms | within 6 s, or 9 s for a new chunk |
| a new leader has told all servers its term | as fast as its loop allows | 1 s |
| a server reconnects to a restarted metadata server | within 1 s | within 3 s |
| a stalled recording raises its alert | after 10 to 10.5 s | after 12.5 to 15.5 s |
| the leader knows a flush, which reveals a rollback of all three members | within 0.5 s | within 3 s |

These times follow from the constants, and `SlowHeartbeatTest` measures the first two rows in simulated time. No flush waits for any of them: a writer finds a silent server itself, and names it in its next allocation.
