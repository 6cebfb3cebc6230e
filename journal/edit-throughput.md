# Edits at full size: checkpoints and peak rates

## Problem

At 20,000 edits/s on 5.2 M files and 312 M chunks, p99 latency must stay within 25 ms and no gap may exceed 100 ms. The
peak must be 80,000 edits/s, and three times HDFS. The full-size runs used three metadata servers on virtual machines of
8 cores, with TLS and 2,500 emulated chunk servers. Their hosts were shared: a round trip took 2 to 6 ms, a sync 1 to
2.4 ms, and up to 23% of the CPU time was stolen. An edit needs two round trips and a sync, so its floor was 5 to 14 ms.

## The first image ran out of memory

The writer took `iterator()` of a stream with `sorted()` before `flatMap` and `map`. Such an iterator computes every
element at its first call, so all 5.2 M records were on the heap at once, about 4 GB. With a 7 GB heap both running servers
died. With 22 GB edits stalled for up to 480 ms, and the median rose from 28 to 261 ms. Small images had hidden it. With
the pages sorted into a list first, the median during images is 9.1 ms, against 8.9 ms overall.

## The freeze

The 20-minute run had two gaps above 100 ms, of 177 and 124 ms, both in the second in which an image began.

- Sessions were encoded on the loop. They are now copied on write, like the inode pages. A first freeze of 36,000
  sessions fell from 323, 578 and 530 ms to 40, 118 and 100 ms, on a loaded machine and with class loading.
- The page map was copied with `toArray`, whose type check reads every page. It is now cloned. That was not timed alone.

After both changes, a full-size run of 150 s with all processes on one machine had a gap of at most 27 ms at the start of
its image. Its worst latency, 135 ms, came near the end of the image, which the three servers wrote to one disk.

## Replication

Two entries were in flight, and each append waited for the response to the one before. Now a busy leader cuts an entry
per millisecond, up to 12 are in flight, and a follower handles appends on one thread. Appends above one HTTP/2 frame still
wait, because smaller ones would overtake them. Alternating runs at 20,000 edits/s on an empty namespace:

| | p50 ms | p99 ms |
|---|---|---|
| two entries, one append at a time | 14.6, 13.0, 12.7 | 28.1, 20.8, 22.8 |
| pipelined | 9.7, 8.9, 9.2 | 26.5, 17.1, 15.4 |

At full size the change first showed no gain, because the loop was 72% busy and the hosts were contended.

## The loop

Shares are from one profile of the full-size leader. The changes were made together.

| Cost | Share | Change |
|---|---|---|
| The benchmark's own status polls, ten per second, each describing 2,500 servers | 8% of the loop | one per second |
| Renewals by chunk server reports | 7% | a hash map of sessions, and one renewal per tick |
| Checking 2,500 servers every 100 ms | 6% | the interval grows with the cluster |
| Waking a gRPC thread to reopen the receive window | 4% | the first 32 KiB do not count against the window |
| gRPC's 8 KiB copy buffer per sent message | 32% of all allocation | the batch writes itself |

The final run also used 4 clients that start their due edits once per millisecond. The earlier ones used 16 that sent
each edit alone, and had a median of 14 to 35 ms on busier hosts. They are not comparable.

After 12 minutes of the final run the chunk server emulator ran out of memory, so 9,000 leases expired and their
recoveries waited for servers. The median of the per-second p99 rose from 20 to 34 ms. The leader polled 2,048 waiting
recoveries in one burst per tick, which is the suspected cause. The polls are now paced; that was not measured again.

## Garbage collection

| Setting | Young pauses under load |
|---|---|
| G1, young generation of 1 GB or more | 24 to 57 ms |
| the same, promoting after one collection | 21 to 94 ms; the generation once grew to 10 GB |
| 256 MB (leader) | 17 to 32 ms |
| 128 MB, promoting after one collection (follower) | 8 to 19 ms, twice as often as the next row |
| 256 MB, promoting after one collection (follower); chosen | 14 to 21 ms; on the final run's leader mostly 5 to 12 ms, at most 29 |
| ZGC | not chosen: it touched the whole 22 GB heap during a cold start, and the group had no serving leader for 90 s |

## Peak rates

A stat spent 41% of the loop's time in the directory's AVL tree, which has a node, a string and an array per child.

| Change | Result |
|---|---|
| Leaves of 64 names in a `StringBuilder` | stat 158,000 and 265,000/s against 166,000 and 191,000; rename 69,000 and 78,000 against 50,000 and 65,000 (8 noisy cores) |
| One validating pass for ASCII paths | 288, 184 and 350 ns per path against 313, 419 and 388 |
| Leaves of bytes, compared with `Arrays.compareUnsigned` | stat from 2.3, 2.5 and 2.5 times HDFS to 2.8 and 2.9; rename from 3.4, 3.0 and 3.8 to 4.3 and 3.6 |

The last row compares runs ten minutes apart, each beside its own HDFS run.

The guess that cache misses were the whole cost was wrong: with the first kind of leaf, the search still took 43% of the
loop. Stat remains just under its target. It is served by one thread, with 2.6 server cores against HDFS's 4.8.

Two later pairs gave 2.7 and 2.2 times HDFS. The loop ran all reads of one barrier in slices of 2 ms before it saw new
ones, and a profile suggested that it then idled during the next barrier. Alternating runs of 3 s:

| | Stats/s |
|---|---|
| slices of 2 ms | 166,000, 180,000 |
| slices of 0.25 ms; chosen | 285,000, 354,000 |
| the same, with each request's size computed on the I/O thread; dropped | 364,000, 269,000 |

The one pair with HDFS after that did not confirm the gain: 167,000/s against 64,800, or 2.6 times. That run lasted 6 s, so
it had more files, and its other three rates were 20 to 40% below those of the first pair before. It needs repeating on an idle machine.

## The second run of 20 minutes

The emulator's leak did not recur: its heap stayed at 2,333 MB after a follower had been down for 400 s. The likely cause was
the unreleased channel of each refused connection, which `96f038d` had fixed.

Writing an image turned out to be harmless, and its end was not. The file system is mounted with `discard`, and all
members deleted 1.6 GB at once. An old image is now truncated by 8 MiB every 50 ms, and the log loses one segment per
100 ms. Per-second p99 around the end of one image: 71 to 283 ms before, and 42 to 68 ms after, on other hosts. A program
that still has the deleted image open sees it shrink.

| Collector setting, at 20,000 edits/s | Young pauses, ms |
|---|---|
| default heap (leader) | 17 to 25; in another run, a third to a half of the CPU time was page faults |
| pretouched, with huge pages (follower) | 10 to 15 |
| and cards of 128 bytes (leader) | 10 to 18; no clear gain |
| and promotion at the first collection (follower, on a slower host) | 25 to 42 |

The run had p99 35 ms and one gap of 215 ms. The median per-second p99 was 29, 26 and 23 ms before, during and after the
follower's outage, so the target is missed between images too. An edit passes about 20 threads and tunnels on hosts that
steal time, and the median is 11 ms. The gap was no collector pause. It coincided with the follower's return and the end
of the leader's image, and its cause is unknown.

## A follower's return

In a run of 170 s with all processes on 16 overloaded cores, a returning follower delayed edits by seconds, because its start took
the leader's cores. So the gap of 215 ms was not reproduced, and no change below was timed alone. That run and JRaft's
source showed four defects:

| Defect | Change |
|---|---|
| 300 ms without a heartbeat made the follower forget its leader. JRaft took the next heartbeat for a new leader's, and cancelled the download at 222 MB. | A heartbeat of the same term lets it continue. `ImageDownloadTest` covers it. |
| A download was synced once, at its end, with 1.6 GB of dirty pages. | A sync per 8 MiB, as for a written image. |
| An image that was replaced during its download was later deleted at once, by the thread that replicates. | It stays open until then, and shrinks in steps. |
| Writing and verifying an image allocated a buffer per block, 3 GB in all. A young collection of 8 to 27 ms ran every 0.2 s. | Both reuse one buffer. |

The first version of the heartbeat fix threw an exception at exactly those heartbeats, and so passed its test. The test
now waits until the follower names its leader again.

The download still shares the peers' I/O thread. It has one request of 1 MiB outstanding, which by estimate cannot explain 215 ms.

`ImageLifecycleTest` hung once while it closed a member, because JRaft still counted an image job. The suspected cause is
the exception from a response on a closed network, which precedes that count's decrement. Such responses are now dropped.

The next long run, with TLS, was stopped after 1,062 s, because the host stole 34 to 53% of the CPU time. Its median was 70 to 260
ms and its longest gap 477 ms. It had no election in those seconds, the log peaked at 309 MB, and the follower caught up in 205 s with one download.

A full 20 minutes followed, with 8 cores per server and 8% stolen. The follower caught up in 41 s, and the longest gap
meanwhile was 66 ms. The p99 was 37 ms. The median per-second p99 of 50 s windows was 13 to 19 ms before the outage, 20 to 30 ms
during it, when every pause or slow sync of the remaining follower counts, and 31 to 33 ms in the last 150 s, beside a test
suite. Six seconds had a gap above 100 ms. The leader, whose cores that suite shared, had collector pauses of up to 180 ms then. The
gaps of 237 and 135 ms came before any pause above 50 ms. Other programs' writes to the disk are their suspected cause; syncs were not timed.

## Twenty minutes on idle machines

Release 0.1.0's code, on three virtual machines of 8 cores that ran nothing else, with up to 2.5% of the CPU time stolen
and no follower outage: p50 8.5 ms, p99 27.6 ms, and a longest gap of 91 ms in 24 M edits and 13 images. During images p99
was 30.2 ms and the longest gap 83 ms. So the gap's target is met, and p99 misses by 2.6 ms, between images as well.

The cause is the leader's young collection: 16 ms every 2 s, which is 0.8% of the time, on top of a median of 8.5 ms on
a network with round trips of 2 ms or more. Half of a pause scans 52,000 dirty cards, and a quarter copies 10 MB. The
leader allocates 143 MB/s, and no site has over 4% of that.

`-XX:MaxNewSize=96m -XX:GCCardSizeInBytes=128` gave pauses of 6 to 11 ms, and a median per-second p99 of 21 ms against 23,
in a sample of 50 s. The cold start with it took 35 s, though with a pretouched heap too. It is not the default.

## Stat

The loop was saturated, and spent 31% of its time on sending, two thirds of that on waking I/O threads. Reads ran in
their order of arrival, so each slice of 0.25 ms sent a few responses to every client, which answered with equally small
batches. A barrier's reads now run connection by connection.

One run each of `bench namespace --files 200000 --duration 5s`, on 10 cores of L at a load average of 31 to 37, with the logs in
memory. The last two rows ran 14 minutes later, and their edit rates were 9 to 26% higher too.

| | Stats/s | Renames/s |
|---|---|---|
| two compiler threads, no uncommon traps | 203,000 | 97,000 |
| four compiler threads | 220,000 | 106,000 |
| four, and uncommon traps | 266,000 | 125,000 |
| four, and reads by connection | 246,000 | 116,000 |
| four, and both; chosen | 375,000 | 158,000 |

On all 32 cores, with the logs on disk and twice as many files, the gain did not show: 244,000 and 228,000 stats/s, or 3.0
and 2.7 times HDFS. The cause of the difference is unknown. One thread still serves every read.

## Left open

- With 4 clients, `bench namespace` created and closed only 13,100 files per second on the VMs. That matches the client's
  limit of 32 close edits in flight per loop, at 10 ms each; it was not confirmed.
- [log-replay.md](log-replay.md) covers the replay at a restart.

## The tail was not the collector alone

Three runs of 140 s on the same virtual machines, at full size with a pretouched heap. Each value is the median over the seconds
without an image.

| Collector | Pauses of the leader, ms | p50, ms | p99, ms |
|---|---|---|---|
| G1 | 12 to 27 | 10.0 | 29.6 |
| G1 with 128 MB of young generation, cards of 128 bytes and low-priority compilers | 8 to 15 | 11.3 | 28.5 |
| generational Shenandoah | under 1 | 11.6 | 27.7 |

Without pauses the tail stayed, so the earlier diagnosis was incomplete. Shenandoah also [fails a cold start](log-replay.md#a-second-attempt-at-20-s),
and G1 stays.

A profile of the leader's loop at 1 ms showed one long task: the benchmark's own status request, once a second, for 9 to 25 ms. It
describes 2,500 chunk servers and judges 9,000 open files. That is over 1% of the time, so it alone sets a p99. `bench edits` now asks for the
server's own fields only. An `admin status` or a scrape of the leader's metrics still costs that much.

The machines set the rest. Under this load a bare round trip took 2.2 to 2.9 ms at the median and 6.6 to 8.8 ms at p99, and a
sync of 1.5 KB 1.9 and 6.0 ms. An edit needs two round trips and a sync.
