# The read path

## Problem

Cached reads should reach twice the throughput of tuned HDFS. `bench streams` showed 0.7 times HDFS with 16 streams, and the
servers used 9 cores for 5 GB/s. Every request went from a read loop to a disk thread and back, and opened the file.

## Roofline

| per byte | before | now | HDFS |
|---|---|---|---|
| server copies | 2 (`pread`, socket write) | 0 | 0 |
| server checksum passes | 1 | 0 | 0 |
| client copies, checksum passes | 2, 1 | 2, 1 | 2, 1 |
| server system calls per request | `open`, `pread` per extent, `close`, `writev` | `write`, and `mincore` and `sendfile` per extent | |
| server thread hops per request | 2 | 0 | 0 |

A C program that only sends a cached 1 GiB file over loopback and discards it, in 1 s runs on the same 16 cores, with
1 MiB calls (two runs with BBR, one with Reno):

| GB/s, 1 / 16 connections | BBR | Reno |
|---|---|---|
| `pread` and `write` | 1.0-1.2 / 10-20 | 1.3 / 11.5 |
| `write` from a mapping | 1.3-2.3 / 16-27 | 2.4 / 15.8 |
| `sendfile` | 1.1-1.3 / 12-15 | 2.6 / 15.5 |

So twice HDFS (14 to 17 GB/s) is about what bare loopback TCP gave on this machine at the time, before any checksum.
The benchmark's own check runs at 49 GB/s per thread.

## Measurements

16 of 32 vCPUs of an AMD EPYC guest, 6 chunk servers, 8 MiB chunks, the log store. The other 16 ran builds, and the
hypervisor stole about one core on average. The runs are short and the servers were still compiling, so only ratios
mean much. `bench streams --modes read --streams 16,1 --warm-up 8s --duration 4s`, alternately:

| GB/s | 16 streams | 1 stream | server cores, 16 streams |
|---|---|---|---|
| before | 5.1, 5.3, 4.6 | 1.20, 1.01, 1.04 | 8.8-9.2 |
| cached ranges sent from the read loop | 7.5, 6.9, 7.6 | 1.31, 1.23, 1.13 | 6.8-7.0 |
| and Reno on loopback (kept) | 10.7, 10.8, 13.7 | 1.60, 1.67, 2.22 | 6.5 |
| tuned HDFS | 7.0, 7.3, 6.7 | 1.10, 1.07, 1.24 | 6.2-7.2 |

The third runs of the last two rows had little steal. The ratio is 1.5 with steal, and 1.8 to 2.05 without. The file
store reached 17.9 and 2.49 in one run without steal. Cold reads of the log store reached 0.93 and 0.41 in one short run.

One earlier run of the final design and one of HDFS happened to have no steal: 15.5 and 2.8 GB/s against 8.5 and 1.4,
and 50,400 and 2,900 random 4 KiB reads per second (16 threads and 1) against 18,700 and 1,900. With steal, random reads
reached 14,100-15,900 and 950-1,530 against 7,300 and 740 for one run of HDFS. The old code reached 19,500 and 1,130 in one
run with little steal, so no gain in random reads is proven; their server CPU fell from 0.32 to 0.07-0.22 ms per read.

## Decisions

- **Only cached, sealed ranges skip the disk thread.** The loop asks `mincore` through a read-only mapping that it never
  touches, which needs no native code of ours. A miss, an index that is not cached, an open replica, a corrupt one and a
  copy between servers take the old path, which verifies.
- **A mismatch in an unverified response repeats the request as a verified one.** Reporting it to the leader instead
  would fail the whole response, so a range whose three replicas are damaged in different packets would be unreadable.
  With the repeat, the server finds the damage as before, and serves the intact prefix.
- **Reno on loopback.** This kernel defaults to BBR, which paces with timers, and those are expensive in a guest. Only
  connections to a loopback address change, so **this gain does not exist between machines**. HDFS ran with BBR, and
  would probably gain from the same setting system-wide; that was not measured. Without it the ratio is about 1.
- **Below 96 KiB the mapped bytes are written rather than sent with `sendfile`**, so that a 4 KiB read, or a replica in
  32 KiB extents, is one system call. The threshold was reasoned, not tuned.

## What failed or was not kept

- **Writing from the mapping, without `sendfile`,** needed no change to the transport, and won in the C program. In the
  product its profile was led by the copy and by zeroing socket pages. Single runs under heavy steal gave 6.1-8.2 GB/s,
  and one of `sendfile` in the same series 7.9, so the own gain of `sendfile` over it is not established.
- **A mapping per request** gave 2.2 GB/s on 16 connections in the C program. Mappings are therefore cached.
- **`SO_RCVLOWAT` set to the rest of a frame**, to save wake-ups: 10.8 and 12.9 GB/s against 10.9 and 12.0. Dropped.
- **Less read-ahead**, to stay in the CPU cache: 11.2 GB/s with 3 MiB against 10.9 and 12.0 with 8 MiB. Unchanged.
- **`io.threads=16`**: 13.5 and 12.7 GB/s against 10.9 and 12.0. The default stays 8, because each thread has its own
  connection to every server.

## One stream on several threads

One stream was bound by the client thread that receives and verifies it. `ReadBalancer` now sends a read through the
idlest loop once its own has 1 MiB more pending. Only the transport moves. A second reader per loop was rejected,
because each would list the chunks again and so depend on the leader.

| GB/s, one 5 s run each on one cluster, in this order | 1 stream | 16 streams |
|---|---|---|
| before (twice) | 2.69, 2.79 | 11.8, 15.3 |
| moved at a difference of 2 MB | 5.13 | 16.9 |
| at 1 MB (kept) | 6.13 | 19.4 |
| at 2 MB, with 32 MiB allocator chunks | 5.33 | 19.2 |
| at 2 MB, with 16 loops | 4.83 | 19.4 |

The servers were still compiling in the first runs, so no gain with 16 streams is shown. There all 16 cores are busy.

## Sixteen streams

With Reno on both sides, 16 streams reach 0.8 to 1.2 times HDFS. HDFS had no short-circuit reads and no native library,
and its client verified checksums, so both sides do the same work per byte. `measure-loopback.c` does that work and nothing
else, with 16 connections on the same 16 cores (EPYC family 26, other cores busy). GB/s, one 2 s run per figure:

| The file was cached by | receive | and CRC32C | and a copy | and 8 MiB of buffers per stream |
|---|---|---|---|---|
| a file copy | 45 | 42 | 38 | 33 |
| 64 KiB writes, as in HDFS | | | 41, 43, 45, 42 | 37 |
| reads without read-ahead, as in the log store | 36 | | 35 | 31 |

So twice HDFS, 29 GB/s, is within 7% of what C reaches with our buffers and pages, and LeaseFS is at 37 to 50% of that.
A profile at 14 GB/s:

| Share of 16 cores | |
|---|---|
| 16% | the kernel's copy to the client |
| 14% | the copy to the caller, from a buffer that another core has just written |
| 3% | CRC32C |
| 33% | the rest of the kernel: `sendfile` and TCP page by page, wake-ups 4%, `mincore` 3% |
| 20% | Java code and the JVMs; no method has more than 0.5% |
| 14% | idle |

Nothing that was tried is kept:

| Tried | GB/s | Beside |
|---|---|---|
| 16 I/O threads, alternated five times | 12.8, 12.1, 11.7, 14.3, 13.7 | 12.5, 12.4, 12.3, 12.2, 13.5 |
| 16 threads and read-ahead of 2 MiB, 1 MiB, 512 and 256 KiB | 11.1, 11.9, 12.8, 8.2 | 12.7 |
| huge pages for the client's `malloc` | 11.3 | 11.5, 12.7 |
| the segments cached by a sequential read, which allows large folios | 15.8, 14.3, 13.6 | 12.2 to 13.5 |

The last gains a sixth, but the server could get it only by reading far more than a request, or by writing through the
page cache. Both cost a hard disk more than a loopback figure is worth.

## Receiving on the caller's thread

This, and the adaptive read-ahead of the next section, were later removed: they gained only for cached reads over loopback. `e050499` has them.

HDFS and the C program receive on the thread that consumes the bytes. That was first rejected as a second read path. It
needs none if the caller runs the event loop: `LendableLoop` lends a stream's private loop to the thread that is blocked in
`read`, and recalls it after 10 ms with fewer than four socket polls. Checksums, hedging, failover and TLS are the same code.
The simulator does not run the lending itself; `LendableLoopTest` and `BlockingClientTest` do.

A profile by thread before the change, at 12.4 GB/s:

| Share of 16 cores | Threads | Of which |
|---|---|---|
| 37% | client I/O | kernel copy 15.8, zeroing new 4 MiB allocator chunks 3.9, CRC32C 3.6 |
| 28% | server read loops | kernel 20.3, including `mincore` 2.4; Java 6.2 |
| 14% | callers | copy 10.1, the benchmark's check 1.5 |
| 15% | idle | |

`bench streams --modes read --streams 16 --warm-up 4s --duration 3s` on one cluster with one metadata server, with builds
on the other 16 cores. A prototype with one client per thread chose the design, with one run each:

| | GB/s |
|---|---|
| before, three times during the series | 14.6, 16.4, 14.9 |
| before, with 32 MiB allocator chunks, as in all rows below | 13.3, 15.7 |
| before, with 16 loops and no `ReadBalancer` | 17.6 |
| the caller receives | 18.4 |
| and only one frame per socket event (kept) | 20.4 |
| and 2 MiB of read-ahead | 21.8 |
| and requests of 256 KiB | 19.6 |

The product, alternately. The third pair and the other stream counts had 3 s of warm-up and ran for 2 s:

| GB/s | before | after |
|---|---|---|
| 16 streams | 16.4, 17.3, 13.3 | 19.1, 21.1, 16.8 |
| 16 streams, without the limit of one frame per event | | 17.5 |
| 2, 4 and 64 streams | 5.7, 8.9, 14.3 | 5.7, 11.1, 19.1 |
| 1 stream, whose path is unchanged, so this is the noise | 2.7 | 3.6 |

A second series with 16 streams, in rotation:

| | GB/s | p99 of a call, ms |
|---|---|---|
| before | 12.5, 13.3, 13.0 | 4.5-4.8 |
| after | 16.7, 15.8, 16.5 | 3.1-3.3 |
| after, with 32 MiB allocator chunks | 17.0, 17.5, 17.5 | 2.8-2.9 |
| after, with 2 MiB of read-ahead | 18.4, 18.1, 17.8 | 2.3-2.4 |

Each of the last two reached 25.8 once in the first series, which did not repeat. Neither is kept: the first would hold
32 MiB per reading thread, and the second would limit a stream to 2 MiB per round trip or disk access. Random 4 KiB reads
with 16 threads went from 38,000 and 30,900 per second to 39,100 and 38,300.

HDFS was not run in these series. Against its earlier 14 to 15 GB/s, twice HDFS is still missed.

The costs are up to 16 more threads per client, each with its own connections, and that a
stream opened beside another, even an idle one, receives on one thread instead of several.

## Pacing, adaptive read-ahead and aligned requests

Runs of several seconds drift by more than these changes gain. So one client JVM switched between the variants every
0.4 s, 16 times each, on a warm cluster, with the load of `bench streams --modes read --streams 16`. Each cell is the
median in GB/s, with the quartiles. The other 16 cores ran tests, and the first series had 0.6 cores of steal.

| Variant | First series | Second series |
|---|---|---|
| before, but without pacing | 15.7 (15.0-16.6) | 19.7 (18.5-20.2) |
| adaptive read-ahead (kept) | 16.5 (15.8-17.2) | |
| a fixed read-ahead of 2 MiB, as in the next five rows | 16.4 (15.9-18.2) | |
| aligned requests (kept) | 17.8 (16.6-18.8) | |
| no stream on the shared loops (kept) | 17.5 (16.5-18.7) | |
| `TCP_CORK` around a response | 17.2 (16.6-18.2) | |
| read-ahead that grows 8 times as fast | 17.3 (16.2-18.2) | |
| `SO_RCVLOWAT` set to the rest of a frame | 16.5 (16.0-17.2) | |
| the three kept changes | | 23.2 (22.3-24.0) |
| and `TCP_CORK`, as in the next three rows | | 23.3 (22.1-24.1) |
| faster growth | 18.8 (17.8-19.6), with the fixed 2 MiB | 23.1 (22.1-24.4) |
| `SO_RCVLOWAT` | | 22.9 (22.4-24.1) |
| the segments in 2 MiB folios | | 26.7 (25.2-27.0) |
| HDFS, 5 s before and after the series | | 13.4, 13.6 |
| `measure-loopback`, with 128 KiB and 2 MiB of buffers | | 42.0, 38.5 |

- **The servers still paced.** A profile showed `tcp_pace_kick` on sockets that had Reno. They were accepted with BBR and
  switched afterwards, which leaves pacing on. The listening socket now has Reno if its address is loopback. The timers
  were about an eighth of the read loops' samples, and are gone. A third series switched between two clusters: 18.9 against
  20.8 GB/s with the old client, and 21.8 against 23.9 with the new one. An earlier one, disturbed by tests on the same cores
  and with the new cluster still compiling, gave 12.5 against 11.2. Like Reno itself, it does nothing between machines.
- **Read-ahead shrinks only on a private loop.** With 2 MiB, one stream on the shared loops fell from 3.5 to 2.0 GB/s.
  The signal is a recent response below 1 ms, not the mean latency, which grows with the read-ahead itself. An expiry of
  100 ms instead of 20 gained nothing.
- **Requests were unaligned,** because the growing read-ahead left them wherever its last step ended. One request per chunk
  then became two serial ones, and unless it fell on a packet boundary, each end's packet was sent twice.
- **The first stream always used the shared loops,** which cost more per byte. It now does so only while at most half of
  the private loops are in use. Alone on a private loop it would reach 2.3 instead of 3.5 GB/s.
- **`TCP_CORK` and faster growth** did not repeat their gain, and the second would over-read hard disks.
- **Large folios** would bring the ratio to 1.97. They were made from outside, with `MADV_COLLAPSE` on Linux 7.3. That took
  5.6 ms of CPU per 2 MiB and saves 0.18 ms per read of it, so it pays after 30 reads. It also needs all of an aligned
  2 MiB in memory, which in a log of interleaved recordings is mostly other files. Only the benchmark would gain.

`bench streams --modes read --streams 16`, in GB/s, with `0b2c249` before and `70ca984` after:

| | Before | After | HDFS |
|---|---|---|---|
| new LeaseFS clusters, 10 s of warm-up and 40 s; the order was after, HDFS, before | 21.4 | **19.0** | 14.7 |
| the same clusters when warm, alternately, 9 s and 5 s; HDFS ran last | 19.5, 19.6, 23.6 | 22.1, 23.9, 29.9 | 16.4 |

The bold run is unexplained. It began as soon as both clusters had started, and the other cores' load varies; the second
row shows such drift. Against the HDFS run next to it, the best ratio is 1.83, so twice HDFS is still missed.

A profile at 20 GB/s afterwards, with `TCP_CORK`:

| Share of 16 cores | |
|---|---|
| 26% | `recv`, of which the copy is 19 |
| 22% | `sendfile` |
| 12% | the copy to the caller 5, CRC32C 4, the benchmark's check 2.4 |
| 13% | the rest of the servers' read loops: Java 7, `mincore` 4 |
| 12% | the rest of the client, of which sending requests and waking the servers is 3 |
| 8% | the metadata servers, for 300 opens per second; compilers and collectors |
| 7% | idle |

## Sixteen streams without private loops

After `e050499`, 16 cached streams on loopback fell from 29 to 15 GB/s. Each client was run against each cluster, without TLS,
three times on an idle machine of 32 cores. The host withheld CPU time from the first run on the old servers, and from the first two on the new.

| Client | Servers | GB/s | Servers, core-seconds per GB | Client, core-seconds per GB |
|---|---|---|---|---|
| `e050499` | `e050499` | 27.9, 31.6, 33.4 | 0.31, 0.29, 0.28 | 0.44, 0.39, 0.37 |
| `e050499` | new | 24.6, 18.4, 31.9 | 0.34, 0.36, 0.28 | 0.42, 0.46, 0.37 |
| new | `e050499` | 15.3, 15.4, 16.7 | 0.37, 0.36, 0.33 | 0.72, 0.71, 0.66 |
| new | new | 16.6, 17.0, 16.0 | 0.33, 0.33, 0.35 | 0.67, 0.65, 0.68 |

The loss follows the client, and the new servers cost no more per byte. The client is back at the rate that it had before it received on
the caller's thread with 2 MiB of read-ahead, both of which `7a9bcf4` removed; that commit was not timed by itself. The small read-ahead
applied only to responses within 1 ms. What remains is at most 0.3 core-seconds per GB on the reader's own machine, so nothing was restored.

## Readers beside feeds

500 feeds of 32 KiB/s with 50 followers, 10 s each, one run each on one cluster:

| Zipf readers, 1 MiB | flush p50 / p99 / worst ms | acknowledged to seen, p99 ms |
|---|---|---|
| none | 7.3 / 15 / 22 | 7.9 |
| 2.1 GB/s, open loop | 8.8 / 28 / 44 | 10.9 |
| 5.9 GB/s, closed loop | 9.0 / 26 / 65 | 14.0 |

With a chunk server paused for 4 s under 2,000 reads/s of 128 KiB, p99 was 3.3 ms and the worst read took 61 ms, which is
the hedge timeout of 50 ms.

## Limits

- A page may be evicted between `mincore` and the send, and sending may submit read-ahead. Either can hold a read loop
  for one disk access. Flushes use another loop.
- The log store writes with direct I/O, so the first read of each replica is cold, and so is every read of a follower.
- A 4 KiB read transfers and checks a whole packet of up to 64 KiB.
