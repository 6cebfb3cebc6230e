# The reference workload

## Problem

On loopback with one fast disk the fault targets were met. On separate machines with hard-disk limits they were not, and
no command of the project could show it.

## The harness

| Decision | Reason |
|---|---|
| `run-machine` injects its own machine's faults on a shared wall clock | The same inventory then runs in network namespaces and on real machines, and the start, the faults and the end are one step. |
| Network namespaces on one machine | A packet filter on loopback cannot tell which process sent a packet. |
| Readers have their own machines | An export at full speed would saturate the link of the feeds beside it. |
| A roll-over and all bytes of its flush are due at once, also with pacing | Otherwise the roll-over gets a head start of 960 ms, which hides it. |
| Generators log every wait, and the summary merges them | A median of the generators' percentiles hides the one feed that matters. |
| An export keeps its file open | The first version opened it again for every pass, and so failed while there was no leader. |

## Runs on 24 machines

Worst flush wait in ms. Each figure is one run on its own machines. The hedged flush, the scheduler and placement came
together, so **their single gains on these machines are unknown**; [hedged-flush.md](hedged-flush.md) and
[disk-scheduler.md](disk-scheduler.md) have them in simulation and on modelled disks.

| Period | `e050499`, paced | `9ccffc4`, paced | `7d649a5`, paced | `9ccffc4`, burst | `7d649a5`, burst, two of three runs |
|---|---|---|---|---|---|
| none: median | 61 | 27 | 28, 29, 25 | 51 | 47, 50 |
| none: p99 | 140 | 125 | 127, 159, 129 | 268 | 378, 530 |
| none | 236 | 202 | 207, 243, 250 | 686 | 542, 844 |
| server paused | 517 | 286 | 430, 436, 257 | 524 | 716, 770 |
| rack cut off | 728 | 680 | 746, 360, 451 | 635 | 684, 1,091 |
| rack paused | 931 | 521 | 525, 569, 737 | 757 | 1,131, 1,419 |
| slow disk | 2,365 | 281 | 316, 387, 228 | 509 | 923, 781 |
| two slow disks | 3,956 | 215 | 610, 257, 554 | 467 | 1,140, 818 |
| slow link | 695 | 493 | 694, 469, 355 | 541 | 628, 1,202 |
| roll-over | 486 | 611 | 624, 1,065, 1,252 | 515 | 788, 604 |
| roll-over, leader killed | 1,041 | 2,400 | 1,244, 993, 988 | 1,519 | 1,290, 1,017 |
| roll-over, leader paused | 2,304 | 1,362 | 1,562, 2,347, 1,626 | 2,156 | 1,118, 1,526 |
| no leader | 48,543 | 11,294 | 258, 306, 238 | 421 | 11,921, 11,933 |
| all restarted | 36,486 | 23,053 | 19,293, 18,784, 19,825 | 20,872 | 19,662, 19,481 |
| rack killed, with the backlog of the restart | 12,690 | 13,939 | 2,171, 2,614, 467 | 580 | 717, 722 |
| p99 of the random reads, no fault | 122 | 264 | 235, 220, 221 | 110 | 393, 230 |

## What is known about the misses

- **The cap is a token bucket, not a disk.** On an idle capped disk a synced write of 128 KiB takes 1 ms, and one of 12.5 MB
  takes 105 ms. I/O is instant until a slice of about 100 ms is used up, and then everything waits. So even feeds of 0.3 Mbit/s
  had a median of 14 ms and a p99 of 93. The scheduler bounds a flush's wait by the service time that it measures, which says
  nothing here. A budget that keeps operations and bytes in reserve for flushes was not built.
- **The later commit is worse for bursts and for reads.** Between the two, sequential reads grew to 8 MiB and read-ahead to 32 MiB,
  which gains on a modelled disk and can use up a slice here. That is a suspicion: the change was not run by itself.
- **The burst p99 is one feed.** At `9ccffc4` the feed of 100 Mbit/s had a median of 303 ms, and feeds of 8 Mbit/s had 63. In the third
  burst run of `7d649a5` it took 0.5 to 3 s per flush, fell 269 s behind, used up its reserves without a leader, and failed.
  Its generator's machine had 2 cores of stolen or tunnel time, against 0.3 to 1.9 in the other two runs. In those it also stalled for 12 s
  without a leader: 33 reserves of 64 MiB last it 150 s only if it spends few on hedges.
- **A restart takes 17 s before the store is the limit.** The store loaded in under 1 s. For its first 8 s the new JVM used a
  quarter of a core, so it probably waited for the capped disk. This was not traced.
- **An inline roll-over** is serial round trips and syncs, and became slower. On loopback 3,150 feeds went from 262 to 630 ms, probably
  because the limit on concurrent creations was removed.

## 216 servers

One paced run at `1bb3695`. The p99.9 was 203 to 337 ms in every period but the roll-over's, which is close to 24 servers. The worst
waits were outliers: 1,481 ms beside a paused server, and 5,717 ms during the repair, when a read also took 7.3 s.
Neither was traced.

## 2,500 servers

At `5d0bf42`, after a rehearsal of the same script on 25 machines. The end of a partition had once cost 1,483 ms; this time
the whole period's worst wait was 195 ms. That partition did not include the leader, so the old figure stays unexplained.
One feed waited 3,116 ms in the rehearsal, and one 1,358 ms in the large run, both just after a rack failed. `37bf33b` caps
the timeout of a chunk's creation, which is the likely cause.
