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

## The runs at `70787b15`

Seven clusters side by side, each with three generators and four readers. Between `7d649a5` and these runs came
[small batches and read classes](flush-on-a-network.md), the [writer's probes](hedged-flush.md), and the ahead-of-time caches. The JDK
moved off the capped disk, and the eviction began to cover mapped pages, so the figures are not directly comparable with those above.

| Period | Paced | Burst | `e050499`, paced | Worst read, paced |
|---|---|---|---|---|
| none | 225; 227; 152 | 619; 610; 672 | 211 | 395; 634; 204 |
| leader-killed | 167; 182; 194 | 487; 514; 574 | 253 | 363; 480; 192 |
| leader-paused | 183; 120; 123 | 482; 631; 483 | 281 | 397; 312; 250 |
| server-killed | 187; 133; 146 | 542; 573; 715 | 241 | 378; 402; 185 |
| server-paused | 303; 213; 322 | 493; 614; 582 | 415 | 305; 432; 225 |
| server-cut-off | 231; 322; 188 | 498; 643; 560 | 459 | 359; 288; 201 |
| one-way-cut | 226; 251; 220 | 843; 597; 631 | 588 | 374; 268; 235 |
| rack-cut-off | 269; 501; 277 | 843; 811; 530 | 687 | 346; 401; 321 |
| rack-paused | 651; 528; 477 | 729; 888; 683 | 1,000 | 373; 215; 360 |
| slow-disk | 300; 285; 154 | 647; 436; 495 | 886 | 413; 256; 194 |
| two-slow-disks | 309; 345; 312 | 532; 548; 865 | 1,116 | 260; 239; 261 |
| hung-disk | 295; 236; 129 | 650; 879; 916 | 431 | 248; 236; 290 |
| packet-loss | 159; 224; 120 | 542; 505; 733 | 350 | 301; 246; 318 |
| slow-link | 420; 269; 256 | 423; 633; 701 | 1,066 | 355; 299; 413 |
| roll-over | 542; 604; 1,420 | 949; 668; 679 | 719 | 300; 307; 422 |
| roll-over-leader-killed | 661; 758; 643 | 692; 583; 828 | 1,484 | 204; 246; 217 |
| roll-over-leader-paused | 935; 1,545; 1,053 | 1,304; 1,549; 1,769 | 2,303 | 303; 325; 240 |
| no-leader | 333; 315; 1,728 | 880; 672; 1,231 | 79,467 | 283; 362; 327 |
| all-restarted | 6,558; 8,011; 6,939 | 7,778; 7,620; 7,712 |  | 5,505; 5,831; 7,297 |
| rack-killed | 402; 269; 461 | 565; 572; 1,141 |  | 267; 301; 354 |
| repair | 234; 304; 259 | 685; 615; 723 |  | 428; 696; 587 |

- **The writer traces** of the run before showed three causes beside a fault: the hedge leaves 120 to 260 ms after the flush is due, a
  fast feed then resends megabytes at 22 ms each, and a writer without a reserve outside the failed rack must create one first.
- **The generators stalled** for up to 194 ms in these runs, with 256 machines busy.
- **Not traced:** the single waits of 1,420 and 1,728 ms in the third paced run; 1,777 and 1,030 ms on 216 servers, whose p99.9 stayed
  under 181 ms; and the readers' backlogs of up to 11 s in two burst runs. A client reads a hot chunk from one replica, which may
  be the cause of those.
- **Checkpoints** had a p99 of 57 ms, against 27.6 in an earlier run. It was 60 ms during images, so they are not the cause. Whether the
  busy hosts or the code made the difference is unknown.
- **With the full population** two reader machines were too few, and their reads fell minutes behind.
- On 174 servers with metadata servers of two cores, an inline roll-over of 626 feeds took 2,223 ms. The runs on 216 servers had none.

## What was known about the misses at `7d649a5`

[flush-on-a-network.md](flush-on-a-network.md) refutes the first item, and explains the restart.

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

One run on 250 machines of two cores with ten servers each, in 20 failure domains, with TLS and uncapped disks. 9,000 paced
feeds had 1/32 of the real bit rates and chunk size. The plan's options are `--servers-per-host 10 --rate-scale 0.03125
--read-rate 0 --checker HOST`.

| Flush wait in ms | none | leader killed | leader paused 20 s | rack cut off, and its return | rack killed | repair |
|---|---|---|---|---|---|---|
| p99 | 38 | 132 | 47 | 96 | 58 | 40 |
| worst; the target is 250 | 143 | **512** | 178 | 195 | **1,358** | **325** |

The generator itself stalled for 374 ms when the leader was killed, and only one flush exceeded 512 ms. No stream failed,
and the history of 31,433 operations had no violation.

At `5d0bf42`, after a rehearsal of the same script on 25 machines. The end of a partition had once cost 1,483 ms; this time
the whole period's worst wait was 195 ms. That partition did not include the leader, so the old figure stays unexplained.
One feed waited 3,116 ms in the rehearsal, and one 1,358 ms in the large run, both just after a rack failed. `37bf33b` caps
the timeout of a chunk's creation, which is the likely cause.

## Real feeds beside emulated servers, and saturated reads

Emulated chunk servers have no data plane, so a pipeline must never include one. Reporting them as full would make the leader
evict the trash. They report no capacity instead, which the leader treats like a server without a working disk.

The eviction that keeps reads cold used only `POSIX_FADV_DONTNEED`. The kernel skips pages that a process has mapped, and a chunk
server reads cached bytes through a mapping, so earlier cold reads on real disks may have been partly cached. The eviction now pages
those mappings out first, and the summary prints the disks' bytes per delivered byte as a check.
