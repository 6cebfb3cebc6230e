# The figures of the first release

These are the measurements that the manual gave for 0.1.0 (`e050499`). They come from 18 commits and several machines,
mostly on loopback with one shared disk, which is why [the reference workload](reference-workload.md) replaced them.

The sections up to [Stores](#stores) compare LeaseFS `399346c` with the [baseline](baseline.md) `8cbf088` and with
tuned HDFS 3.5.0. A figure that was not repeated at that commit names its own. Each system has 6 chunk servers,
8 MiB chunks and three synced replicas. Servers and load generator share 16 cores and one virtual disk, on loopback and
without TLS. LeaseFS and HDFS use TCP Reno. Feeds are open loop, and all their bytes are read back. Each value is one
run, and misses are bold. [Benchmarks](../docs/testing/benchmarks.md#scripts) describes the scenarios and the HDFS options.

```sh
taskset -c 0-15 benchmarks/scripts/run-scenarios --output-directory /tmp/results faults:500 -- --warm-up 5s
benchmarks/scripts/measure-disk /tmp 7
```

| Machine | Synced 4 MiB writes, 6 writers | The same with deletions | Synced 32 KiB writes, 1 / 6 writers |
|---|---|---|---|
| Q: EPYC family 25, KVM | 2.3 GB/s for 13 to 25 GB, then 310 to 550 MB/s | 1.68 GB/s | 2,700 / 8,400 per s |
| L: EPYC family 26, KVM, ext4 without a journal | 2.1 GB/s for 25 GB, then intermittently 480 to 680 MB/s | 1.37 GB/s | 1,100 / 6,000 per s |

Both disks behave like a write-back cache in front of a slower device, so a sync probably does not reach the medium.
Q is a type of virtual machine: its disk figures are from other instances than the runs below. L was idle for the runs of
`399346c`, but its hypervisor stole 1 to 8% of the CPU time. In older runs its other cores ran tests.

## Worst flush wait under faults

500 feeds of 32 KiB/s, in ms. Files are prefilled, so feeds cross chunk boundaries.
LeaseFS's dead server timeout is 4 s, so it repairs during the longer outages. A lost host is a dropped network for LeaseFS, and
SIGKILL of the NameNode and its failover controller for HDFS.

| Fault | LeaseFS, Q | Baseline, Q | LeaseFS, L | HDFS, L | Target | |
|---|---|---|---|---|---|---|
| leader killed | 21, 21, 37 | 27, 29, 27 | 42 | 451 | 100 | met |
| leader's host lost | 19, 16, 16 | 15, 18, 18 | 10 | 3,703 | 100 | met |
| leader paused 20 s | 18, 17, 15 | 38, 25, 20 | 9 | 4,317 | 100 | met |
| chunk server killed | 67, 71, 69 | 116, 79, 98 | 89 | 3,228 | 250 | met |
| chunk server paused 20 s | 180, 183, 185 | 4,293, 4,399, 4,555 | 183 | 17,285 | 500 | met |
| chunk server cut off | 202, 203, 180 | not run | 185 | not run | 500 | met |
| disk stalled | 242, 231, 226 | not run | 242 | not run | 500 | met |
| servers' peak resident memory, GiB | 4.6, 4.4, 4.6 | 2.4, 2.4, 2.4 | 6.2 | 5.6 | | |

L ran `faults:500`. Q alternated the baseline with `4a0943a`, which lacks only a later check of admin commands. Its schedule
was shorter: after 3 s of warm-up the faults began at 1, 8, 15, 36, 44, 66 and 74 s, and lasted 1, 3, 20, 4, 20, 5 and 5 s.

![The worst flush wait per second on L. HDFS was not run through the last two faults.](flush-wait.png)

The same targets apply at 4,900 feeds, which is 70% of the largest load held, and when a fault lands on a roll-over of all
files. An inline roll-over may wait 1 s for a failover. On L; outages last 1 to 6 s, and there is no prefill.

| Fault | `dense-faults:4900` | `roll-over-ahead:4900` | `roll-over-inline:4900` | `roll-over-inline:3150`, about `1e542ff` |
|---|---|---|---|---|
| none | | 152 | 1,001 | 237 |
| leader killed | 69 | 67 | **1,465** | 852 |
| leader's host lost | 37 | | | |
| leader paused | 30 | 66 | **1,099** | 912 |
| chunk server killed | 171 | **273** | **514** | 213 |
| chunk server paused | 316 | 327 | **2,214** | 440 |
| chunk server cut off | 381 | | | |
| disk stalled | 304 | | | |

4,900 inline roll-overs in one second build a backlog even without a fault. During that run's last fault, the device
that all servers share had also slowed to 369 MB/s, below the offered 482.

## Feeds per machine, and CPU

The disk is the limit. The 500 MB/s of its slow state carry 5,000 feeds of 32 KiB/s, or 159 of 1 MiB/s. The servers write 1.01 bytes per
byte of a replica. `small` has no prefill, so no chunk fills.

| Scenario | Machine | Seconds | System | p50 ms | p99 ms | Server CPU ms per flush |
|---|---|---|---|---|---|---|
| `small:7000` | L | 60 | LeaseFS | 17 | 26 | 0.37 |
| `small:9000` | L | 60 | LeaseFS | 4,506 | **15,606** | 0.31 |
| `large:135` | L | 60 | LeaseFS | 6.4 | 16 | 19.2 |
| | L | 60 | HDFS, an older run | 7.3 | 87 | 19.5 |
| `small:4000` | Q | 60 | LeaseFS `24436e3` | 17 | **296, 183, 206** | 0.36, 0.32, 0.38 |
| `small:2000` | Q | 20 | LeaseFS `24436e3` | 12 | 17, 17, 18 | 0.83, 0.79, 0.85 |
| | Q | 20 | baseline, alternating with it | 1.6 to 1.8 | 3.4, 3.1, 6.4 | 1.33, 1.26, 1.22 |
| | Q | 60 | HDFS, after 70 s of warm-up | 3.7 | 433 | 1.97 |

- 9,000 feeds of 32 KiB/s at p99 <= 100 ms, or six times HDFS: **missed**. 9,000 need 885 MB/s. For the first 25 measured
  seconds their worst wait was 57 ms, and then the device fell to 502 MB/s. HDFS held 1,750 feeds on Q, was
  marginal at 2,000, and failed at 2,500. Its limit on L was not measured.
- 7,000 feeds need 688 MB/s. They held because the device did not slow down in that run, which it does in others.
- 0.4 ms of server CPU per flush: met at 7,000 feeds, and **missed** at 2,000. Flushes share syncs and wake-ups, so the
  cost falls with the load. That is also why the median wait is above the baseline's.
- 1 MiB/s feeds at 85% of the disk's slow rate, which is 135: met on L. On Q, `198c44a` **missed** it with a p99 of 914 ms, when
  the device fell to 433 MB/s.

## Streams, small files and readers

On L. Writes last 60 s, reads 8 s after 15 s of warm-up, `readers` 15 s and `files` 20 s. HDFS's reads directly followed
LeaseFS's; its other figures are from older runs. The baseline has no stream or file benchmark.

Writers delete as they go, and read back only their last two files. Their target is 80% of the disk's limit over three
replicas. That is 365 MB/s for the [limit over 60 s with deletions](bulk-writes.md#the-limit-over-60-s), which was measured
between the two rows, and 560 MB/s for the rate of the first 25 GB.

| Scenario | LeaseFS | HDFS | Target | |
|---|---|---|---|---|
| `write-1`, while the hypervisor stole 30% of the CPU time | 189 MB/s | | 365 or 560 MB/s | **missed** |
| `write-1` at `24436e3` | 442, 371 MB/s | 155 MB/s | 365 or 560 MB/s | met; **missed** |
| `write-16` | 471 MB/s | 383 MB/s | 365 or 560 MB/s | met; **missed** |
| `read`, 1 stream | 3.3 GB/s | 1.1 GB/s | twice HDFS | met |
| `read`, 16 streams ([roofline](#other-paths)) | 21.1 GB/s | 12.4 GB/s | twice HDFS | **missed** |
| acknowledged to followed, p99 (`readers:500`; HDFS `follow:500`) | 5.4 ms | 275 ms | 20 ms | met |
| flush p99 beside 1 GB/s of Zipf reads (`readers:500`) | 9.9 ms | not run | 100 ms | met |
| `files` at `24436e3`: 4 KiB files created, written and closed, 64 threads | 1,890/s | 423/s | | |
| the same, opened, read and closed | 8,670/s | 3,960/s | | |

## Overload and extra chunks

No run of `small` issued an extra chunk, the overloaded `small:9000` included. Its wait rose steadily to 17.6 s, and no stream
failed. In `overload:500`, on L at about `1e542ff`, the disks are limited to 65% of the offered bytes for 20 s. The wait grew to 7.7 s and
was normal 2 s after the limit ended, with no extra chunk.

## Stores

On virtual disks of AMD EPYC machines, capped at 150 operations and 150 MiB per second; three runs each, and no real
hard disk. The first three rows are from six-server clusters under `bench feeds --feeds 22 --flush-size 1MiB --no-prefill`
([method](chunk-stores.md)). The others are from a program that drives one store
([method](defragmentation.md)).

| | Log (default) | File | Disk's limit |
|---|---|---|---|
| flush p99 with 11 feeds and 20 MB/s of reads per server | 124 to 185 ms | 393 to 606 ms | |
| the same during repair | 220 to 244 ms | 4.7 to 11.5 s | |
| space reclaimed after deleting a random half | 28 to 97 s | 4 to 6 s | |
| cold sequential read of 32 KiB flushes | 121 to 143 MB/s | 92 to 94 MB/s | 157 MB/s |
| the same before they are [defragmented](../docs/design/formats/shared-log.md#defragmentation) | 5 MB/s | | |
| start-up scan of 511 open replicas, 606 MiB | 4.5 to 4.7 s | 20 s | 4.0 s |

An idle disk defragments 1 GiB in 70 to 82 s. One with more than 200 flushes per second waits, and one with 64 slow feeds
falls behind. While defragmentation runs, the flush p99 at one disk is, in ms:

| Feeds | Disk | Without | With |
|---|---|---|---|
| 11 of 1 MiB/s, and 20 MB/s of reads | simulated hard disk | 50 to 56 | 66 to 68 |
| 11 of 1 MiB/s; 2 / 64 replicas to defragment | capped | 7 to 15 | 6 to 9 / 79 to 99 |
| 2,000 of 32 KiB/s | capped, near its limit | 366 to 528 | 348 to 534 |

## Other paths

On 16 cores of L, whose other cores ran builds. HDFS uses Reno too, and has no native library and no short-circuit reads.
Both clients verify every checksum.

```sh
bin/leasefs bench streams --modes read --streams 16 --warm-up 9s --duration 5s   # with --cluster-dir or --hadoop-uri
measure-loopback FILE 16 copy   # benchmarks/scripts/measure-loopback.c
```

| Cached read, 16 streams, GB/s | LeaseFS `70ca984` | HDFS, warm |
|---|---|---|
| warm servers, 5 s; HDFS directly after the third run | 22.1, 23.9, 29.9 | 16.4 |
| servers just started, 40 s | 19.0 | 14.7 |

Twice HDFS is **missed**. The same two copies and one checksum per byte reach 42 GB/s in the C program.
[The journal](read-path.md#pacing-adaptive-read-ahead-and-aligned-requests) has the profile.

The other rows are three alternated runs at `9100909`, the reads with
`--modes read,random --streams 16,1 --warm-up 7s --duration 2s`. With 16 streams the adapter was within 7% of the Java client.

| | Java client | Hadoop adapter | HDFS |
|---|---|---|---|
| cached read, 1 stream, GB/s | 4.9, 3.7, 3.5 | 4.6, 3.8, 3.2 | 1.4, 1.5, 1.4 |
| random 4 KiB reads per s, 1 thread | 2,610, 1,380, 1,690 | 3,430, 2,010, 1,720 | 1,520, 1,830, 1,560 |
| random 4 KiB reads per s, 16 threads | 46,300, 23,200, 36,500 | 46,900, 33,000, 33,600 | 18,300, 15,400, 18,400 |

| Seconds, with the JVM's start | `leasefs` | HDFS `FsShell` |
|---|---|---|
| `stat` | 0.73, 0.80, 0.74 | 1.62, 1.47, 1.57 |
| `put`, 4 KiB | 0.81, 0.82, 0.87 | 1.52, 1.80, 1.63 |
| `get`, 4 KiB | 0.69, 0.70, 0.67 | 1.38, 1.68, 1.72 |
| `put`, 512 MiB | 2.49, 2.29, 2.24 | 6.00, 5.69, 5.96 |
| `get`, 512 MiB, with a sync of the local file | 1.47, 1.54, 1.46 | 2.49, 2.70, 2.38 |

## Cost of TLS

A local cluster uses plaintext, and a deployment always uses TLS. Tokens and grants are checked in both columns. Three
alternated runs each, on 16 cores of an AMD EPYC KVM guest that also ran builds (load average 13 to 35), with 6 chunk
servers on loopback and one virtual disk. The fault rows are from `5d8a8a8`, and the others from `8441993`.

| | Plaintext | TLS |
|---|---|---|
| 2,000 feeds: flush p99, ms | 12.3, 12.7, 12.3 | 13.2, 14.4, 12.5 |
| 2,000 feeds: server CPU per flush, ms | 0.90, 0.99, 0.91 | 1.02, 1.29, 1.01 |
| 2,000 feeds: client CPU per flush, ms | 0.21, 0.23, 0.20 | 0.23, 0.30, 0.24 |
| worst flush wait, leader killed, ms | 16, 19, 17 | 24, 19, 76 |
| worst flush wait, chunk server killed, ms | 148, 101, 185 | 86, 80, 128 |
| worst flush wait, chunk server paused, ms | 200, 227, 198 | 221, 211, 225 |
| write, 1 stream, MB/s | 403, 342, 391 | 309, 382, 324 |
| cached read, 1 stream, GB/s | 6.3, 4.0, 6.1 | 2.7, 2.5, 2.4 |
| cached read, 16 streams, GB/s | 16.5, 13.6, 18.1 | 7.1, 7.3, 6.7 |

The runs are short, so CPU figures include JIT compilation. Omit `--tls` for the first column.

```sh
benchmarks/scripts/run-scenarios --output-directory /tmp/results --cluster-options="--gateways 0 --tls" --duration 12 small:2000
benchmarks/scripts/run-scenarios --output-directory /tmp/results --cluster-options="--gateways 0 --tls" --duration 6 read write-1
bin/leasefs bench feeds --tls --feeds 500 --flush-size 32KiB --no-prefill --warm-up 8s --duration 24s \
  --fault 1s:kill-leader:2s --fault 9s:pause-chunk-server:4s --fault 19s:kill-chunk-server:4s
```

## HTTP gateway

A default local cluster with one gateway, without TLS. It shares 16 cores and one virtual disk with the load generator,
on a 32-core VM whose other cores run builds. The two clients alternate, with 3 s per measurement. Use
`leasefs bench streams --streams 1` and `leasefs bench files`, with and without `--gateway URL`.

| | Gateway | Java client |
|---|---|---|
| one upload, MB/s | 615, 338, 368 | 585, 471, 388 |
| one cached download, MB/s | 1,514, 2,270, 1,955 | 3,537, 5,868, 5,780 |
| 4 KiB files written per s, 64 threads | 1,524, 2,209, 1,156 | 1,997, 2,539, 2,331 |
| 4 KiB files read per s, 64 threads | 7,158, 9,512, 7,176 | 8,969, 8,912, 8,306 |
| 4 KiB range, median ms; only the gateway opens the file each time | 6.8, 3.4, 3.2 | 0.40, 0.29, 0.28 |

A download is one TCP connection, whereas the Java client uses several. `measure-loopback FILE 1 write` sends 4.0 to
5.6 GB/s over one, and 2.6 to 3.6 GB/s when built for BBR, which the gateway inherits from this kernel. A range request
waits for a linearizable open, so that it never serves a replaced file or a revoked token. A warm gateway answers one of
4 KiB in 2.3 ms, and one of 1 MiB in 4.2 to 5.5 ms.

In one 20 s run of `bench feeds --gateway URL --feeds 2000 --flush-size 32KiB --no-prefill`, with `flush.interval=100ms`,
the bytes of 2,000 uploads reached their 2,000 followers in 60 ms at the median, 111 ms at p99 and 153 ms at worst. The
gateway's peak resident memory was 916 MiB.

## Namespace rates

`bench namespace --warm-up 6s --duration 6s --chunk-servers 3` at `463cb63` on all 32 cores of L, alternating twice with tuned HDFS.
Both have 1,024 calls outstanding on 16 connections, and sync every edit on a quorum of three. The host stole 3 to 4% of the
CPU time during LeaseFS's runs, and 12 to 16% during HDFS's. HDFS's client took 14 cores for stat, and may have limited it.

| Calls/s | LeaseFS | HDFS | Ratio; the target is 3 |
|---|---|---|---|
| create and close | 68,400, 62,800 | 10,800, 11,300 | 6.3, 5.6 |
| rename | 87,000, 88,600 | 22,900, 21,900 | 3.8, 4.0 |
| delete | 118,200, 123,000 | 26,400, 25,300 | 4.5, 4.9 |
| stat | 243,900, 228,100 | 81,200, 83,500 | 3.0, **2.7** |

At full size, one run each. The first row is from `36a7979` on three 8-core VMs, and the others from the cluster of the next section.

| Command, with `--clients 4` | Result | Target: 80,000 edits/s |
|---|---|---|
| `bench edits --rate 80000 --duration 30s` | held the rate through two images; p50 76 ms, p99 1.3 s | met |
| `bench namespace --concurrency 8192 --warm-up 3s --duration 6s` | 134,500 renames, 177,000 deletes and 256,000 stats per second | met |
| the same | 73,300 files created and closed per second, at two edits each | met |

## Checkpoints

One run of `bench edits --clients 4 --rename-in /archive --duration 20m` at `463cb63`: 20,000 edits/s on a generated namespace of
5.2 M files and 312 M chunks, with 2,500 [emulated](../docs/testing/benchmarks.md#bench-emulate) chunk servers, 9,000 writers and TLS. Each of three metadata
servers had 8 cores of L and `-Xms12g -Xmx12g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`. One follower was down for 400 s.
All shared one disk. Builds and fault tests used that disk, the generator's cores and the leader's, and the host stole 8% of
the CPU time.

| | Measured | Target | |
|---|---|---|---|
| p50 / p99 of all edits | 7.2 / 37 ms | p99 25 ms | **missed** |
| the same while an image is written (14 of 1.57 GB) | 9.2 / 82 ms | p99 25 ms | **missed** |
| seconds with a gap above 100 ms | six, with 103 to 237 ms | none | **missed** |
| longest gap during the follower's return | 66 ms | 100 ms | met |
| largest log, also with the follower down | 340 MB | levels off | met |
| the follower's catch-up under load | 41 s | catches up | met |
| elections | 0 | 0 | met |

Five of the six seconds came after a test suite had started on all the leader's cores. The run has not been repeated on an idle machine.

## Lease storms

Six real chunk servers, the metadata servers and all clients share 16 cores of an EPYC virtual machine, and saturate
them during a failover. The code is that of `ee67439`, with the launcher of `3a35942`. Leases last 10 s, and 2,000
edits/s run throughout.

```sh
bin/leasefs bench leases --flush-interval 2s --duration 60s --diverge-replicas \
  --fault 2s:pause-leader:20s --fault 30s:pause-metadata-servers:20s
```

| | 9,000 writers | 36,000 sessions | Target | |
|---|---|---|---|---|
| further options | `--tls --kill-leader-in-recovery` | `--idle-sessions 27000 --sessions-per-connection 5` | | |
| connections to the leader | 9,000 | 14,400 | | |
| leases recovered and streams failed in the pauses | 0 | 0 | 0 | met |
| worst flush wait around the pauses, ms | 442, 952, 567 | 608, 264 | 100 | **missed** |
| after the death, longest from a file's expiry to its close, s | 2.2, 1.8, 1.5 | 1.9, 1.8 | 5 | met |
| from the first expiry to the last close, s | 13.0, 13.0, 12.7 | 3.3, 3.4 | | |
| longest gap in edits meanwhile, ms | 427, 546, 543 | 108, 268 | | |

The 13 s include the full lease timeout that the new leader gave to the sessions that had not expired yet.

The flushes wait for a core while the clients reconnect, not for the leader. In these runs all writer processes also shared one
server's [scheduling weight](lease-storms.md#the-rest-is-the-run-queue). The benchmark now gives each its own, and
one run with 9,000 writers and pauses of 10 and 12 s had a worst wait of **221 ms**.

## Failover at full size

5.2 M files, 312 M chunks, 936 M replicas and 9,000 leases. The metadata servers are real, and the 2,500 chunk servers
are [emulated](../docs/testing/benchmarks.md#emulated-clusters). Three metadata servers and all emulators share the 32 cores of L, without
TLS. One run, at `463cb63`, in which the host stole 8% of the CPU time.

```sh
bin/leasefs bench failover --chunks 312000000 --chunk-servers 2500 --leases 9000 --rate 2000
```

| | Measured | Target | |
|---|---|---|---|
| service after the leader is killed, s | 0.92 | 3 | met |
| service after the leader is paused, s | 0.85 | 3 | met |
| the worse of both at the default size, in two earlier runs on an 8-core VM, s | 0.71, 0.66 | 1 | met |
| complete view after a restart of all metadata servers, with a short log, s | 22.6 | 30 | met |
| deletes and copies before the view is complete | 0 | 0 | met |
| wrong locations among 12,120 sampled chunks | 0 | 0 | met |
| spurious elections | 0 | 0 | met |
| bytes per chunk, files included (1,032 per file) | 17.2 | 24 | met |

The next table adds restarts with a full log: 134 MB on the member that became leader, and 100 MB on the others. They
used the same machine and commit, but TLS, with [`bench emulate`](../docs/testing/benchmarks.md#bench-emulate) for the chunk servers and 9,000 reconnecting writers.
In the first, the emulators had just started and the host stole 10%. The second ran under a profiler.

| Log after the image | Image loaded, s | Leader serves, s | Complete view, s | Target: view in 30 s |
|---|---|---|---|---|
| short, without TLS | not recorded | 14.4 | 22.6 | met |
| full, with TLS | 17.6, 12.9 | 42.1, 29.8 | 42.9, 30.3 | **missed** |

A start with a full log takes 145 to 215 CPU seconds per server. With 8 cores each and a pretouched heap, one took 43.1 s
and 230 CPU seconds, half of them in the kernel. The page cache was not dropped before a start.

## Bulk work at full size

Waits of 20,000 edits per second, in ms, on the same 16 cores of L. One run, at `a46131d`. The last three tasks were
watched for 25 s each, and go on during the later ones, so their total times are extrapolated.

```sh
bin/leasefs bench background --chunks 312000000 --chunk-servers 2500 --leases 9000 --rate 20000 --duration 25s
```

| Task | Progress | p50 | p99 | Longest gap |
|---|---|---|---|---|
| none, directly after the warm-up | | 3.9 | 23 | 29 |
| listing a million files | 7.7 s | 4.3 | 13 | 18 |
| `fsck /` | 64 s | 4.7 | 13 | 79 |
| deleting a day of 12 M chunks | 54,000 replicas/s; 11 min | 4.7 | 36 | 76 |
| losing a server with 374,000 replicas | 1,070 copies/s; 6 min | 6.0 | 24 | 30 |
| losing a rack of 40 servers | 1,050 copies/s; 4 h | 6.4 | 22 | 27 |

Emulated copies finish at once, so their rate is the leader's limit of 50 MB/s per server.

## Many machines

Real chunk server processes with TLS, crowded onto AMD EPYC virtual machines. Every feed has its own client. Traffic
passes through tunnels that use the machines' cores, and processors differ by up to a factor of two.
[many-machines.md](../docs/testing/many-machines.md) has the commands. One run each.

| | 2,500 servers, `ed418a5` | 240 servers, about `dbd5229` |
|---|---|---|
| their machines, and failure domains | 80 of four cores, 20 | 20 of two cores, 10 |
| feeds, share of the real bit rates, chunk size | 9,000, 1/64, 1 MiB | 864, 1/32, 2 MiB |
| median flush, ms | 24 | 18 |
| worst flush wait, ms: no fault | 259 | 244 |
| leader killed | 442 | 408 |
| all metadata servers paused for 20 s, and resumed | 446 | 130 |
| leader and one domain cut off for 10 s | 1,065 | |
| the end of that partition | 1,483 | |
| one domain lost | 518, silently | 995, by SIGKILL |
| during its repair | 569 | 313 |
| repair time, at most | 9 s for 2,843 chunks | 8 s for 465 |
| leader's cores, steady / highest | 1.5 / 4.1 of 6 | 1.0 / 1.7 of 2 |

No stream failed, and every byte was read back. The large run's history of 12,555 operations had no violation; the
small run's was not checked. The targets for the worst wait, 100 ms for a leader, 250 ms for killed servers and 500 ms
for silent ones, are **missed** on these machines, where a server has an eighth or a sixth of a core.
A [cause of 1 s waits](many-machines.md#a-reserve-that-answers-late) in such a partition is fixed since `1e542ff`, which was
checked in simulation only.

**1,000 machines, partial result.** `33ffcc1` ran once with TLS on 975 chunk server machines of one core, with 9,000
feeds configured and **without faults**. Only the results of two of its 20 generators and one of its two histories were
retrieved: 900 feeds with a p99 of 47 and 50 ms, a worst wait of 503 ms and every byte right, and 21,604 operations
without a violation.

### Throughput by machine count

Each machine runs one chunk server and one client, under TLS, at `ed418a5`. Readers have four cores and eight streams
of cached files, for 10 s. Writers have one core and two streams, for 20 s. One run each.

| Machines | Reads, GB/s | Per machine, MB/s | Cores of reading server / client / machine | Writes, MB/s | Per machine |
|---|---|---|---|---|---|
| 3 | 1.04 | 347 | 0.6 / 0.9 / 2.8 | 32 | 10.7 |
| 9 | 2.21 | 245 | 0.6 / 0.7 / 3.0 | 83 | 9.2 |
| 27 | 5.37 | 199 | 0.5 / 0.6 / 2.8 | 230 | 8.5 |

In a smaller cluster more traffic stays on its machine, and avoids the tunnel.

By extrapolation, 50 GB/s of reads needs at least 250 such machines, or 20 MB/s from each of 2,500 servers, which is a
tenth of the measured rate. It also needs 400 Gbit/s of network to the readers, and about 120 cores in the servers and
150 in the clients.
