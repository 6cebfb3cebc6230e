# A cold start with 940 million replicas

## Problem

After a restart of all metadata servers, the view should be complete within 30 s. The first run with real processes, at
`4c69774`, took 181 s. Three servers on one machine had no complete view after 100 s, with collector pauses of up to 4 s.

## Steps

One metadata server and the 2,500 emulated chunk servers shared an 8-core VM, without TLS or writers. One run each,
except where several values are given. Each row adds to the one above.

| Change | Leader, s | View, s | Server CPU, s |
|---|---|---|---|
| start, on a newly booted VM | 67 | 181 | 601 |
| 8 collector threads in place of 2, and huge pages | 24 | 93 | 495 |
| at most 128 slices pulled at once, and none before the image is installed | 17 | 82 | 399 |
| slices as bytes that a worker decodes, in place of protobuf columns on the I/O threads | 15 | 73 | 391 |
| pages of 64 files in place of a hash map, arrays allocated at load, no branch on the replica count | 11 | 40 | 173 |
| each worker merges the slices that are waiting | 13 | 38 | 167 |
| batches are collected on the loop; the image is decoded on workers; the emulator encodes ahead | 18, 13 | 32, 30 | 170, 176 |

These VMs return free memory to their host, so the first touch of a page cost between 0.5 and 10 s per GB. That is
most of the variation in the leader column, and part of the first step's gain. With the paged table, the collector
threads and huge pages together gave only 45 s against 40 s.

## Merging slices

A server has one replica in 14 files, so each costs a TLB miss and two cache misses. A single-threaded benchmark on a
loaded machine gave these times per replica:

| Slices merged | 1 | 16 | 128 | 256 |
|---|---|---|---|---|
| short loops whose misses overlap (chosen), ns | 216 | 71 | 43, 53 | 44, 40 |
| sequential prefetch of each 1,024 files (`889fae3`), ns | 700 | 120 | 50, 44 | 41, 40 |

The merge gained little in the product at first, twice. Workers that take whatever waits take one slice each until they
are saturated, so batches are now collected first. Then, with TLS, the servers connected over several seconds and their
slices covered different files. Pulling from the server that has reported the least, and sorting each group before it is
divided, cut the merge from 104 to 32 CPU seconds. The emulated servers hold equally many replicas. Servers of very
different sizes or ages would overlap less, which was not measured.

## Connections

The server had its own 8-core VM for these runs, with TLS over a tunnel that took about one core.

| | View, s | Server CPU, s |
|---|---|---|
| chunk servers only (`a46131d`) | 23.5, 22.9, 22.7 | 108 to 132 |
| and 9,000 writers that reconnect and ping (slightly earlier) | 42.4, 42.9 | 253, 262 |
| the same with 2 compiler threads | 45.1, 42.8 | 265, 254 |
| the same with 2 compiler threads and uncommon traps | 41.9 | 250 |
| the same, listening only after the image is loaded | 48.6, 41.6 | 266, 230 |

The writers double the work. In a profile, gRPC and TLS took 50 CPU seconds and the JIT compilers 44. Not tried: pings
that back off while there is no leader, and an ahead-of-time cache for the server.

On two cores of a slow VM, five JVMs needed 35 s to start even an empty cluster of 100 chunk servers and 300 writers.
Compilers took a third of the CPU time. C1 alone nearly halved that start, but is no option for a server. With 10 M
chunks the cold view took 51 s there, the hot failovers 2.8 and 1.4 s, and there were two extra elections.

## Collector

| Option | Result |
|---|---|
| ZGC | view after 71 s against 38 s, with a heap of 14 GiB against 11, because it has no compressed references |
| transparent huge pages | 44, 43, 46 s against 44, 41 s; left off |
| a pretouched heap | 49 s against 50 s. The longest pause fell from 413 to 59 ms, but it needs a fixed heap size |
| compact object headers | 29.7 s, within the noise; on, for the memory |
| a fixed marking threshold of 70% | chosen. With the adaptive one, marking restarted every 10 to 20 s |

A member that downloads an image now discards its state first. Otherwise the heap must hold two.

## Defects that only this size showed

- Each applied log entry revisited all 2,500 streams that waited for the log. The time from the loaded image to a
  leader was 6.6 s with 20,000 entries. With the streams sorted by position it was 4.2 s with 23,000.
- A closed control connection's channel was never released, because `shutdownNow` returns the wrapped channel. The
  writers' process ran out of 9 GB of heap while it retried a stopped server.
- Raft shared its I/O threads with up to 100 MB of slices, and one cold start on a saturated machine had two extra
  elections. At most 256 slices are in transit now, and outgoing Raft channels have their own thread. Incoming Raft
  messages [got theirs later](raft-failover.md#a-thread-for-the-sockets-of-peers).
- Pulling no slice before the log has reached a server's position also left its hello unanswered, which blocked a
  restore from a backup.

## Does the benchmark notice a premature command?

With the view changed to be complete one server early, `bench failover` counted 1,247 and failed.

These runs had logs of at most 38,000 entries. [log-replay.md](log-replay.md) continues with full logs.
