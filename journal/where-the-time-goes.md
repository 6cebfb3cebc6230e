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

## What stands in the way

- **A roll-over of all feeds at once costs the leader too many packets.** Each file needs a close, a create and a first chunk, and then about six more chunks, each of which three servers report. Heartbeats alone keep the leader's tunnel 70% busy.
  Without tunnels, [one loop completes 100,000 first flushes in 20 s](metadata-bursts.md), which would be 1.8 s for 9,000. The next steps are fewer heartbeats in a large cluster, and reserves that pass from one file to the next.
  `record` and the ingest servers open their next file ahead, so their flushes do not wait for this. That was not run at this size.
- **Without a fault the machines are the limit:** the median flush takes 1.3 to 1.5 times the relay's trip, and the tail follows the cores that a host withholds.
- **The full 9 GB/s were not run.** At the tunnels' rates they need over 500 machines, and above 256 the tunnels delay a first packet by up to seconds.
