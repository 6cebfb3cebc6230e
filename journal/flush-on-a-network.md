# What a flush waits for on separate machines

## Problem

With the hedged flush and the disk scheduler, a paced flush without any fault still had a median of 29 ms, a p99 of 159
and a worst wait of 250. The working theory blamed the disk's cap, and the plan was a reserve of operations for flushes
and recycled segments. Measuring first showed that neither would help.

## Method

Virtual machines of two cores, twelve chunk servers per cluster, three clusters side by side. A throwaway patch logged,
for every flush and member, when its last message arrived, when it was durable, and when the downstream member had
acknowledged it. Differences on one machine need no common clock.

## The machines

| Measured alone | Result |
|---|---|
| synced append of 1 MiB, 11 per second, capped disk | 1.1 ms; p99 1.5 |
| the same beside reads that saturate the cap | 1.3 ms: reads and writes have separate budgets |
| overwrite instead of append, also with `O_DSYNC` | 0.8 to 1.0 ms, and the same three operations, so recycled segments gain nothing here |
| the fourth to sixth sync within 100 ms | waits for the end of those 100 ms |
| round trip between two machines | 2.6 ms |
| 12.5 MB over one hop | 68 ms |
| `measure-relay`, three hops without TLS or a disk: 40 KB, 1 MB, 12.5 MB | medians of 11 to 17, 28 to 54, and 243 to 344 ms |
| the same with CUBIC instead of BBR | no difference |
| 12.5 MB beside the workload on 174 servers, six chains, 24 bursts each | medians of 224 to 393 ms; worst 397 to 594 |

A machine that receives and sends at once forwards only 45 MB/s of a burst, because its traffic crosses a tunnel in user
space. So the network was the cost, and the disk was not: a member's sync took 3 ms at the median.

## Small batches

A paced flush took 15 ms at 37 KB, 35 ms at 1 MB and 80 ms at 6 MB, although only one frame should be left to send. The
writer's batches grew with the unflushed length, which suits a bulk copy. Half of a flush's bytes were therefore still in
the client when it was due, and each member received 1 MiB before it forwarded any. A stream that has flushed now uses
batches of at most 128 KiB.

| Flush size | Paced median, before | after | Burst median, before | after |
|---|---|---|---|---|
| 37 KB | 15 | 13 | 17 | 13 |
| 1 MB | 35 | 18 | 54 | 36 |
| 6.25 MB | 80 | 33 | 195 | 168 |
| 12.5 MB | not run | 35 | 354 | 295 |
| all: p99; worst | 101; 237 | 66; 98 | 366; 769 | 296; 599 |

These are single runs of this change together with the next one, which affects only readers. A second paced cluster, with one
machine that was often descheduled, had 87 and 215. Bursts are now at the relay's speed.

The first version took memory batch by batch, which broke the promise that a write of up to 1 MiB is copied wholly or
not at all. It now takes the memory for all batches of such a write at once.

## Two classes of reads

The worst random read took 570 to 770 ms without a fault, always in the client that also ran an export. The export's 32 MiB
of read-ahead shared the connection, and its latencies raised the shared hedge timeout. With a connection and a timeout
per class it took 260 to 280 ms, and the export's rate did not fall. In that client the hedge timeout was still 205 ms at
p90, so a demand read now hedges after two thirds of it. That factor comes from replaying recorded latencies with a similar
formula. It was never run against a build without it, so its own gain, and any share in the readers' backlogs, is unknown.

## What remains, and what was not built

- 0.65% of the syncs stall for 40 to 115 ms in the cap, nearly all after two to five others within 100 ms. Spacing commits
  25 ms apart would remove that. A hard disk spaces them by itself, and on flash the spacing would cost a loop of write
  and flush most of its rate. A rule that tells a token bucket from a fast disk's hiccup would be tuned to these machines.
- Some machines are descheduled for 20 to 70 ms several times per second, and the worst waits are on those.
- A generator's machine can be the limit. In one run its tunnel used 1.9 cores and carried no more than its 43 feeds wrote, so the
  feed of 100 Mbit/s fell 30 s behind while the others waited at most 337 ms. The final runs use three generators instead of two.
- A restarted server needed 17 s to listen because the JDK and the jars were on the capped disk, and these machines drop
  idle pages from the cache: 2,179 reads at 150 per second. The runs now keep both in memory, as a separate system disk would.
  With that and the ahead-of-time cache they listen 2.8 to 4.6 s after the kill. Both cores are then saturated for 6 s by the compiler,
  the handshakes and the readers' backlog, and the feeds resume over 4.9 to 8.5 s.
