# A leader whose clients fill its link

## Problem

A roll-over of 9,000 feeds offers the leader more packets than its link carries. Raft's packets were dropped from the same queue, TCP
repeated them after hundreds of milliseconds, and the followers elected a successor. It inherited the load, plus the pings, new connections
and repeated calls of the election.

## Method

`leasefs bench bursts --chunk-servers 2500 --leases 9000 --chunks 3120000 --rate 20 --sessions N` runs three real metadata servers and real
metadata clients. The chunk servers and the data are emulated. Each server has a `tbf` queue of 200 ms per direction on a loopback device with an MTU
of 1500, and a packet socket counts what is offered to it. There is no TLS unless stated. Other work shared the 32 cores, at load averages of 20 to 180, so counts are reliable
and times are upper bounds. Each figure is one run.

**The limit.** A first flush needs two requests and two answers: close with create, then the first chunk. With a last acknowledgement and the
leader's own, that is 3 packets in and 4 out per feed. Beside the steady 1,800 out, 15,000 packets/s allow 2.7 s.

## Results

These include the changes to [the reports](report-traffic.md) and [the reserves](reserves.md). The benchmark had at most 2,000 sessions before. A feed's packets are those above the steady rate.

| | Before, 2,000 sessions | Now, 2,000 | Now, 9,000 | Target |
|---|---|---|---|---|
| steady packets per second: in; out | 10,490; 8,880 | 2,507; 1,519 | 3,162; 1,839 | 4,000; 2,500 |
| packets in per feed's roll-over | 39 | 5.1, 5.5 | 5.7, 6.4 | 10 |
| 15,000 packets/s: elections; last first flush, s | 12, 14, 29; 41, 30, 81 | 0; 2.2, 3.4, 3.4 | 0; 4.0, 4.0 | 0; 6 |
| the same, leader killed after 2 s | 15; 64 | 1; 2.0, 5.7 | 1; **9.6, 10.0, 10.9, 14.5, 42** | 1; 10 |
| the same, leader paused | not run | not run | 1; 16.2 | |
| 12,000 packets/s | 40; unfinished after 132 | not run | 0; 5.5, 5.5, 5.6 | 0; 10 |
| the same with TLS, on an earlier build | not run | not run | 0; 4.2, 5.0 | |
| 12,000 packets/s, a zone lost and the leader killed | not run | not run | 1; 5.0 | |

With 9,000 sessions, a feed's edits also replace about one renewal, which the row of its packets does not count. The run of 2.0 s had ended before the kill.

**The killed leader with 9,000 sessions misses its target in four of five runs.** Those four had load averages near or above 150. In the slowest the successor's link stayed below 9,000 packets/s, so the cores were the limit.
A sixth run was stopped before its report, and had flushed within 19 s. An earlier build took 8.0 s at a load average under 50. Even then little is left: the successor announces itself to 9,000 connections at once, and all of them repeat their calls, so its link
is full for about as long as in a whole roll-over. Pacing the announcements was not tried.

## Telling congestion from a failure

| Option | Result |
|---|---|
| Timeouts that follow the measured delay | Not built alone. The burst fills the queue within a heartbeat interval, so the first loss precedes any measurement |
| Timeouts that grow with each election | Not built alone, because it needs elections. A new term now starts with the long timeout |
| Longer timeouts in every large cluster | Not built. A quiet cluster would lose its failover time |
| Heartbeats over UDP | Not built. They would survive loss, but need a port in every firewall, and their own authentication |
| The leader reports the burst | Chosen. 256 connections above twice the usual rate are a burst, which takes under 50 ms, while the outgoing queue is still short |

The notice has its own connection, because unacknowledged appends fill the congestion window of the other. Followers wait for both the
notices and the heartbeats, so a leader that only sends notices is replaced. The same timeout applies to the leader's quorum check, its requests and its read
barriers, whose expiry made clients drop the leader. A slow link causes no handover for 60 s after a burst.

A closed port ends the wait. At first each follower had to find that out itself. A killed leader's resets compete with the closes of 11,500 connections, so one follower
knew 1.6 s before the other. It now tells the others.

## Each change's gain

Before the chunk servers' and the writers' packets were cut, with 2,000 sessions at 15,000 packets/s:

| Build | Elections | Last first flush |
|---|---|---|
| before | 29 | 81 s |
| the notices, the ping interval and the retransmission limit | 0 | 40 s |

The link stayed full, and Raft moved only 100 KB/s through it. With those packets cut, and 9,000 sessions, one change at a time was switched off. Packets are all that were
offered to the leader in the 16 s after the start, of which the steady load has about 48,000.

| Switched off | Elections | Last first flush, s | Packets in, thousands |
|---|---|---|---|
| nothing | 0 | 3.6, 3.9, 4.9 | 113, 129 |
| the ping interval that the servers name | 0 | 7.9 | 220, and 85 more at each follower |
| a session's few edits in one turn | 0 | 5.6 | 129, with 10 more answers out |
| two of three renewals skipped | 0 | 4.7 | 147 |
| acknowledgements that wait for the next request | 0 | 3.6 | 119 |
| calls that wait 25 ms for each other | 0 | 4.2 | 116, with 3 to 6 more requests |
| the notices | 0 | 3.1 | 112 |
| the retransmission limit of 1 s | 0 | 3.2, 3.7, 4.5 | 100, 126 |
| that limit and the notices | 0 | 3.3 | 102 |
| those two and the ping interval | 5 | 24.3 | 279 |

So the pings were the main cause of the collapse. The notices keep it from becoming elections, and gain nothing in a roll-over that ends in 4 s. The two smallest
changes save a few percent of the packets, and no time that these runs resolve.

Every leader logs its members again, and all three servers announced them to all clients. Together with the last changes above and the shared refusal, omitting that took
a roll-over with a killed leader from 13.6 to 8.0 s.

## Beyond the target

At 6,000 packets/s with a queue of 50 ms, the limit is 8.6 s. Retransmissions were lost for over 5 s, so the kernel closed thousands of client connections, and their
replacements kept the link full. The timeout is now longer by twice the ping interval, at most 10 s.

| Build | Elections | Last first flush |
|---|---|---|
| a delivery timeout of 5 s, without the retransmission limit | 1 | 64 s, and over 80 s |
| with that limit | 0 | over 50 s, and one live writer's session expired |
| and a timeout of 14 s | 0 | 33 s, 34 s |

That writer had no open chunk, whose servers would have renewed its session. Why it stayed disconnected for 15 s after the link had cleared is not known.
The last build is still four times the limit, with over a third of the offered packets being retransmissions. Only pacing the clients' first calls could avoid those, and that was not built.
The retransmission limit needs Linux 6.15. One lost keepalive probe also closes an idle standby connection, which the client opens again.

## Costs

- With over 500 clients, a paused or unreachable leader is replaced after up to 8 s, if that happens during a burst or within 3 s of it or of an election. For 60 s after
  either, one response of 100 ms restores that timeout, and a slow link causes no handover. Nothing changes with fewer clients, or in a quiet cluster.
- A writer with standby connections pings after 4.5 s instead of 150 ms, with 9,000 clients. It learns of an election at once, but of a silent leader's absence that much later,
  and may spend reserves on hedges meanwhile.
- A session whose appends end just after a renewal has 7.5 s of its lease timeout left at the next one, instead of 22.5 s. An idle writer then learns of a lost lease up to 15 s later.
- With 9,000 clients, a connection whose packets are all lost is replaced after 14 s instead of 5 s.
