# Where the time goes

## Questions for separate machines

One machine holds twelve servers at the real bit rates, and 120 at a fraction of them. It cannot answer these:

1. At the full size of 2,500 servers, 9,000 feeds and 9 GB/s, how far is the flush wait from the network's floor, and what do the slowest flushes wait for?
2. Does the worst wait stay flat as servers are added?

Six storage machines come first, to find how many servers one machine holds at the real bit rates. That sizes the full run.

At the real bit rates, a generator's tunnel carried 221 of the offered 393 MB/s. At a quarter of them, 18 servers on eight cores kept up. So the full run has
2,508 servers on 209 machines of four cores, 30 generators and three metadata servers, at a quarter of the bit rates and the chunk size.

## Method

```sh
benchmarks/scripts/reference-workload plan DIRECTORY --metadata ... --generators ... --chunk ... --readers ... --servers-per-host 12 --zones 3 --domains 21 \
  --model-disks --skip-network-faults --relay --no-prefill --read-rate 0 --journal-directory --chunk-setting journal.size=128MiB --rate-scale 0.25 \
  --time-scale 0.8 --prepare-seconds 70 --scenarios none,server-paused,leader-killed,rack-paused,roll-over,zone-killed
```

- **Real:** 2,508 chunk server processes, 9,029 feeds with a client each, TLS, the sockets and the faults. Every byte is read back.
- **Smaller than the customer's:** the bytes, at 2.3 of 9 GB/s. The namespace is empty, and there are no reads.
- **Modelled:** each server's hard disk and SSD, over a tmpfs.
- **Machines:** AMD EPYC virtual machines on shared hosts, whose traffic passes through single-threaded tunnels. The hosts withheld 12% of the cores' time from a mean
  machine, and over 60% from the worst. The chunk servers run with the first compiler and the serial collector only, so that twelve fit on one machine.
- **The limit** of a flush is one trip through three machines and one sync of 0.5 ms. `measure-relay` measures that trip beside the feeds, with 40 KB and without TLS, 600 times per second.

Each table is one run.

## Before the work on the flush wait

Commit d1ba3b46. Each period has 20 s, and a "machine" in the first table is one of 29 generators. Waits are in ms.

| Period | Flush: p50; p99 | Limit: p50; p99 | Worst flush of the median machine; 90%; the last | The slowest 1% waited for |
|---|---|---|---|---|
| no fault | 26; 480 | 18; 212 | 368; 562; 19,625 | the first hop 42%, an earlier flush 29%, the generator's timer 17% |
| 12 servers paused | 24; 476 | 18; 305 | 337; 497; 30,625 | an earlier flush 55%, the first hop 28% |
| leader killed | 24; 681 | 17; 275 | 313; 1,402; 37,625 | an earlier flush 39%, the first hop 36% |
| a rack of 120 paused | 24; 951 | 17; 320 | 470; 1,207; 40,403 | an earlier flush 69%, the first hop 19% |
| roll-over of all feeds, its first flush | **25,747; 37,263** | 3 round trips and 3 commits, about 100 | 37,925; 40,248; 42,678 | **the leader** |
| a zone of 828 killed | not measurable: the roll-over lasted through it | | | |

| Phase | Half of the machines | 90% | The last | Limit |
|---|---|---|---|---|
| twelve chunk servers start on four cores | 8.5 s | 10.8 s | 17.4 s | |
| a generator closes its files and reads 10.7 GB back | 54 s | 74 s | 78 s | 31 to 48 s, at the 221 to 348 MB/s of a tunnel |

| Without a fault, % of the time | Computing in LeaseFS | Other computing: tunnels, kernel | Withheld by the host | Idle | Hard disk busy | SSD busy | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| storage machine | 29 | 12 | 12 | 47 | 9 | 2 | 22 |
| generator | 24 | 15 | 17 | 44 | | | 78 |
| metadata server | 19 | 19 | 15 | 47 | | | 2 |

A mean flush without a fault spent 18 ms on the first hop, 15 between members, 6 in syncs and 2 waiting for a server's loop.

**Why the last were last.** Without a fault, the median flush is within 1.5 times the limit. Of 29 generators, 24 had a p99 of 128 to 180 ms, which is below the relay's.
The tail is slower machines: the host withheld 53% of the cores of one generator, whose fastest feeds then fell up to 40 s behind, and four more, with 10 to 43% withheld, had waits of 1.6 to 3 s. One generator started 49 s
late, and had not finished reading back when the run ended. It is in none of the waits, and its bytes are unverified. No other feed failed, and all their 311 GB were correct.

**The hard case is the roll-over,** in which the machines wait: storage machines received a quarter of their usual bytes. Closing took 0.9 s at the median and creating 1.1 s. The first chunk then waited
22.7 s for the leader, and 76 ms for its replicas. About 300 first flushes completed per second. There were also three elections without a fault, each while the leader's link was congested.

### Pings

A client whose call was late by 150 ms pinged the leader every 50 to 300 ms, and after 1 s both followers too. With 9,000 waiting clients, the pings compete with the calls that they wait for.
`LeaderChannelTest` models a leader that serves one request in 3 ms, in arrival order, for clients that make ten calls each. Requests per call, of which 1 is the limit:

| Clients | Wait without pings | Before | The first ping waits for twice the last response time | An unanswered ping's interval also doubles |
|---|---|---|---|---|
| 100 | 0.3 s | 2.7 | 1.13 | 1.13 |
| 300 | 0.9 s | not finished in 10 minutes | 1.34 | 1.28 |
| 1,000 | 3 s | not finished | not finished | 1.61 |

The price is that a client of a slow leader notices its failure later, by up to twice the last response time. A recording client does not depend on that, because the new leader announces itself.

## After the changes to the roll-over

The question: do fewer calls per file, fewer pings and the leader's request queues end the collapse, and what does the leader's loop do then? The simulator's leader has a fixed call rate, and emulated servers send no packets through a tunnel.

The build had the changes of [roll-over](roll-over.md), the pings, and the leader's queues, so their single gains are not from this run.

| Period | Flush: p50; p99 | Limit: p50; p99 | Worst flush of the median machine; 90%; the last | The slowest 1% waited for |
|---|---|---|---|---|
| no fault | 24; 11,494 | 16; 269 | 397; 1,409; 19,982 | one generator that started 20 s late |
| 12 servers paused | 21; 7,822 | 15; 246 | 352; 1,485; 25,870 | the same generator |
| leader killed | 19; 317 | 14; 156 | 292; 1,124; 2,406 | the first hop 52%, the generator's timer 28% |
| a rack of 120 paused | 26; 539 | 19; 296 | 440; 1,656; 3,243 | the first hop 62%, the generator's timer 20% |
| roll-over of all feeds, its first flush | **9,130; 15,727** | about 100 | 14,484; 16,542; 29,514 | the leader: at the median 1.5 s to close, 3.5 s to create and 3.1 s for the first chunk |
| a zone of 828 killed, the next flush | **3,481; 9,680** | a hedge delay and one trip, about 100 | 6,758; 18,165; 33,758 | the leader |

- **The roll-over takes a third of the time, and is still 90 times its limit.** At its peak the leader completed 2,500 first flushes per second. Its two tunnel processes were each 93% busy, and 70% without a fault.
  So on these machines the leader's packet rate is the limit, and 2,500 servers' heartbeats and reports use most of it.
- **The zone failed 10 s after most roll-overs had ended,** and 7,158 of the feeds had to ask the leader. The likely reason is that they had no standby yet, because a slow leader postpones them.
- **The leader gave way ten times** because its link was slower than those of its followers, twice during the roll-over and three times after the zone's loss. Each successor inherited the load, and the view
  stayed incomplete for a minute. A successor now waits for 30 s, and for up to 8 minutes after repetitions. That has not been run at this size.
- **One of 18,058 files could not be read** while the zone was down: [the likely cause](bugs/congested-writer-placed-chunk-in-one-zone.md). No feed failed, and the other 322 GB were correct.
- **A mistake of the method:** the flight recorder ran on the metadata servers from 5 s before the first period. JRaft handles SIGUSR2, with which the JVM suspends a thread for a sample, so the profile was empty
  and the handler wrote thousands of log lines. Three of the ten handovers came before that. The launcher now gives the JVM another signal.

## With the handover's back-off, and flow control

The question: without the profiler and the handovers, how long does the roll-over take, and does every file stay readable through the loss of a zone whose feeds have their standbys?

Commit b0bfd974. The roll-over came second, so that 80 s lay between it and the zone's loss. It lasted through the next three periods, which therefore show nothing of their own faults.

| Period | Flush: p50; p99 | Limit: p50; p99 | Worst flush of the median machine; 90%; the last | The slowest 1% waited for |
|---|---|---|---|---|
| no fault | 25; 405 | 19; 293 | 445; 1,085; 5,403 | the first hop 49%, the generator's timer 24%, an earlier flush 15% |
| roll-over of all feeds, its first flush | **17,602; 45,478** | about 100 | 45,479; 46,717; 46,987 | the leader: on average 1.8 s to close, 7.9 s to create and 14.8 s for the first chunk |
| a zone of 828 killed, the next flush | 262; 6,364 | about 100 | 7,181; 8,773; 13,376 | an earlier flush, and the leader, which 2,031 feeds had to ask |

| Without a fault, % of the time | Computing in LeaseFS | Other computing | Withheld by the host | Idle | Hard disk busy | SSD busy | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| storage machine | 28 | 13 | 12 | 47 | 9 | 2 | 23 |
| generator | 24 | 16 | 14 | 46 | | | 80 |
| metadata server | 16 | 16 | 28 | 40 | | | 2 |

The servers listened after 8.7, 12.2 and 21.8 s, and the generators had read their files back after 50, 64 and 84 s. No feed of those 29 failed, and their 311 GB were correct with the zone down. The thirtieth was still
reading when the run ended, so it is in none of these figures and its bytes are unverified. The only election was the injected one. No leader gave way, so the back-off was never used, and this run does not show its gain.

**The roll-over was twice as slow as in the second run,** and its worst wait is no better than in the first. The hosts withheld up to 45% of a metadata server's cores in this run, and a tunnel process reached 100%, while the leader's loop stayed
under 73%. With one run per build on such different machines, the changes' gain at this size is not established. Half of the feeds were done after 20 s. Then almost none completed for 10 s, and the rest followed.
That fits TCP's retransmission back-off on a saturated tunnel, ended by the client's 30 s timeout for a silent leader. Fewer pings may make it worse. Neither was checked.

## With paced reports and few reserves

The question: with recorders that open their next file ahead, how far is the worst flush wait from the bare relay's, without a fault, at a roll-over and after the loss of a zone? And does an
inline roll-over still collapse? One machine can count the leader's packets, but it has no tunnels, and cannot hold 2,508 real servers. Six storage machines first check the build and the scripts.

### Six storage machines

72 servers and 259 feeds, with the same twelve servers per four cores. One run per row; each cell is the median and the worst of each feed's first flush, in ms.

| Build | Inline roll-over | A zone killed |
|---|---|---|
| [paced reports](report-traffic.md) and [few reserves](reserves.md), while the feeds also opened a later file ahead | 1,827; 5,937 | 725; 2,671 |
| the same without that file | 761; 1,899 | 434; 1,721 |
| reserves wait after a slow first flush, and after a switch to a standby | 727; 1,723 | 188; 736 |

The leader was idle, and the chunk servers' cores were saturated for 2 to 8 s. The first row was a mistake of the schedule. I expected TLS handshakes, but a profile had them at 4% and no method above 7%:
every feed created and deleted about five chunks at once, on servers with a third of a core each. The machines differed between the rows, so the gains are not established.

### Full size

Commit ae5522d8, one run. 248 machines were not available, so 2,520 servers ran on 105 machines of eight cores, with 30 generators of six and 9,072 feeds. A server has the same third of a core as before. The plan had
`--servers-per-host 24 --prepare-seconds 80` and the scenarios below, in that order. The feeds opened their next files during the first 30 s.

| Period | Flush: p50; p99; worst | Limit: p50; p99; worst | Worst flush of the median machine; 90%; the last | The slowest 1% waited for |
|---|---|---|---|---|
| a rack of 120 paused | 27; 241; 1,667 | 19; 224; 1,564 | 616; 909; 1,667 | the hedge delay 28%, the first hop 25%, members 20% |
| leader killed | 22; 133; 560 | 16; 174; 2,721 | 302; 436; 560 | members 32%, the hedge delay 26%, the first hop 23% |
| no fault | 23; 152; 987 | 18; 199; 1,067 | 371; 495; 987 | the first hop 30%, members 28%, the hedge delay 19% |
| roll-over, opened ahead | 27; 285; **3,836** | 19; 212; 1,625 | 545; 835; 3,836 | the first hop 43%, an earlier flush 12%, the generator's timer 12% |
| its first flush | 73; 408; 904 | 33; 266; 412 in that second | | |
| inline roll-over, its first flush | 1,368; 2,214; 3,456 | about 100 | 2,424; 2,955; 3,456 | the leader: on average 360 ms to close, 427 to create and 378 for the first chunk |
| 24 servers paused | 19; 135; 812 | 13; 141; 635 | 316; 433; 812 | the first hop 31%, members 29%, the hedge delay 23% |
| a zone of 840 killed | 28; 394; 1,673 | 16; 264; 981 | 1,386; 1,582; 1,673 | members 38%, the hedge delay 32%, the first hop 20% |
| its next flush | 124; **1,194**; 1,673 | 38; 587; 862 in that second | | 391 feeds asked the leader, where 2,031 had |

| Without a fault, % of the time | Computing in LeaseFS | Other computing | Withheld by the host | Idle | Hard disk busy | SSD busy | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| storage machine | 25 | 10 | 15 | 50 | 11 | 2 | 45 |
| generator | 14 | 12 | 8 | 66 | | | 80 |
| metadata server | 13 | 8 | 6 | 73 | | | 1 |

The servers listened after 8.8, 12.0 and 15.9 s, and the generators had read their files back after 52, 58 and 80 s, where a tunnel needs 35 to 56. **All 30 reported. No feed failed, and all 370 GB were correct with the zone down.**
The only election was the injected one, and the view was complete 3 s after the kill.

| | Before | Now | Target |
|---|---|---|---|
| worst wait without a fault, in the relay's | 3.4 | 0.9 | 2 |
| p99 of the flush after a zone's loss, in the relay's of the period | 22 | **4.5** | 2 |
| worst wait at a roll-over that was opened ahead | not run | 0.9 s in its first 5 s, as without a fault | as without a fault |
| worst wait at an inline roll-over | 47 s | 3.5 s | 6 s |

The earlier runs had other machines, and twice as many tunnels for the chunk servers. The relay's figures are about the same, but one run per build cannot separate the changes.

**Why the last were last.** The 3,836 ms came 16 s after the roll-over, on a generator whose host then withheld 40% of its cores. Its relay waited 1,625 ms, and no other generator's flush more than 904. The slowest storage
machines lost 48 to 64% of their cores in the same way.

## What stands in the way

- **A zone's loss moves every feed within one second,** and the machines that remain take half as many bytes again, plus the resent ones. The relay's own p99 rose to 587 ms in that second, which is half of the flushes'. The slowest flushes
  waited over 1 s for a hedge, because a feed that has just moved to its standby asks for a new chunk only after that time. Without that delay the creations saturated the servers of the small cluster.
- **An inline roll-over is three serial commits** at a leader whose loop was 65 to 80% busy and whose host withheld 31% of its cores. Sending the close with the create would save a third.
- **The real leader sent 4,460 packets per second without a fault, and received 3,880.** [The emulation](leader-congestion.md) has 1,840 and 3,160. The likely cause is the hedges of this jittery network, each of which replaces a series of
  reserves: a feed logged 38 chunks in 160 s. It was not traced.
- **Raft's timeouts were raised to 8 s seven times in the 140 s,** so at this size a paused leader will often be replaced that late. Only a killed one was run.
- **The full 9 GB/s were not run.** At the tunnels' rates they need over 500 machines, and above 256 the tunnels delay a first packet by up to seconds.

## Twelve servers, old against new

`reference-workload run --servers 12 --journal-directory --chunk-setting journal.size=1GiB --time-scale 0.4 --prepare-seconds 25` ran alternately on an idle AMD EPYC virtual machine of 32 cores. The host disturbed the first old run.

| Worst flush wait, ms | 2a813c69 | ae5522d8 |
|---|---|---|
| none | 39, 24, 21 | 18, 20, 23 |
| a server paused | 137, 43, 54 | 71, 52, 56 |
| a rack cut off | 243, 65, 59 | **143, 218**, 65 |
| a server killed | 71, 20, 43 | 38, 20, 17 |
| the leader killed | 33, 30, 28 | **37, 35, 64** |
| inline roll-over | 202, 101, 97 | 152, 89, 115 |
| the same while the leader is paused | 566, 424, 440 | 479, 437, 478 |
| all chunk servers restarted: from the kill until all feeds have resumed | 5,700, 4,800, 4,800 | 5,200, 4,700, 5,200 |
| the same from when the last one listens | 1,702, 1,511, 1,321 | **2,031, 1,884, 2,164** |
| chunks per feed | 29, 27, 28 | 17, 17, 18 |

No p99 rose above the old range. The bold rows are worse, and were not traced. The servers listen 0.5 s sooner, which accounts for the last of them.
