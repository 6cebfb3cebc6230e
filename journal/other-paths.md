# Small files, the Hadoop adapter and the commands

Hardware and noise are as in `read-path.md`. All of these are short runs beside other work.

## Command start-up

A short command spent most of its time loading about 4,500 classes. The launcher now keeps a JDK 25 ahead-of-time cache.
Milliseconds, alternately three times, with about two cores stolen:

| command | without the cache | with it |
|---|---|---|
| `--version` | 775, 765, 1194 | 531, 1076, 1100 |
| `stat` | 1418, 1623, 1804 | 671, 1218, 1254 |
| `put`, 4 KiB | 1783, 1765, 1771 | 788, 1175, 1112 |
| `get`, 4 KiB | 1721, 1643, 1936 | 687, 1016, 969 |
| `put`, 512 MiB | 5922, 5852, 4770 | 3241, 4253, 4311 |
| `get`, 512 MiB, cold, with the local sync | 2274, 2880, 2239 | 1921, 2493, 1814 |
| `cat`, 512 MiB | 1702, 2942, 2701 | 1482, 1853, 1332 |

- **Staleness.** The cache's name is a hash of the name, inode, size and modification time of every jar, the JDK's
  modules and the launcher, so correctness does not rest on the JVM's own validation. The name is computed again before
  the rename that publishes it.
- **Created in the background,** with a lock and at low priority, because it takes about 10 s. Creating it in the build
  would miss jars that Maven rebuilds later.
- **Trained against a server inside the training process** that answers "not found". A real cluster would cost four more
  JVMs, and the user's cluster is not ours to touch. The first version also answered pings with "not found", so each
  command waited for a leader until its timeout; a test now runs the training.
- **What remains:** the JVM leaves picocli's classes out of the cache, probably for their old class file version. They
  are most of the 200 classes still loaded from jars, and `--version` gains nothing measurable.
- **Beside HDFS** ([figures](figures-of-the-first-release.md#other-paths)) the commands are 1.4 to 2.7 times as fast, so nothing more
  was changed. In a class initialization log of one `stat`, picocli accounts for up to half of the time, and no step
  of the client stands out. The worst of these paths relative to HDFS is [sixteen cached streams](read-path.md#sixteen-streams).

## Small files

`bench files`, 64 threads on one client, files per second:

| | LeaseFS | tuned HDFS |
|---|---|---|
| create, 4 KiB (8 s after a warm-up of 25 s) | 1,061 | 263 |
| the same, runs with warm-ups of 8 to 25 s | 842, 996 | 368 |
| open, read and close, 4 KiB | 3,014-4,849 | 2,649, 5,252 |
| create, empty | 3,472, 5,474 | 1,749 |

These runs were not alternated. The servers use about 8 ms of CPU per 4 KiB file, spread over the chunk servers' loops,
gRPC, wake-ups and compilation, with no single hot spot.

A file with data costs three log commits (create, add the chunk, close), one allocation and two synced pipeline round
trips (create the replicas, write). Nothing was changed: LeaseFS is ahead of HDFS, and the remaining savings (allocating
with the create, logging the chunk with the close) would alter the rule that a chunk is logged before it gets data.

## The Hadoop adapter

One run each on one cluster. The adapter only delegates, and the differences are within the noise, so nothing changed.

| | native | adapter |
|---|---|---|
| cached read, 16 / 1 streams, GB/s | 10.6 / 1.80 | 9.5 / 1.81 |
| random 4 KiB reads per second, 16 / 1 threads | 15,900 / 1,020 | 14,100 / 950 |

## The benchmark's data

SplitMix64 per word cost two multiplications per 8 bytes and a second buffer. A 32 KiB table XORed with one hash per block
is generated at 24 GB/s and checked at 49. With `-XX:PerMethodTrapLimit=0`, which the feed benchmark uses, the same loops
reach 7.5 and 12, so the throughput benchmarks run without it.
