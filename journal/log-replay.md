# A cold start with a full log

## Problem

[cold-start.md](cold-start.md) ended at 42 s for one server with 9,000 writers and an empty log, against a target of
30 s. With 245 MB of log, or 3.5 M edits, the start took 55 s on a faster machine: 12 s for the image, 29 s for the replay,
and then 14 s for the reports.

The figures below are single runs on 8 cores with TLS. They come from L, at a load average of 35 to 60, or from VMs on
shared hosts. Both are noisy: the same load of an image varied between 12 and 23 s with the cost of first touching memory.
Gains below about 15% could not be resolved.

## What was kept

| Change | Its own gain |
|---|---|
| Followers apply full reports before the log has reached their position | From the end of the replay to the view: 13.8 s to 0.3 s. The replay slows down beside them, so the start fell only from 55 to 50 s. |
| The image threshold is a twelfth of the image, not an eighth rounded up | The longest replay falls from 256 to 128 MiB, by about 10 CPU seconds on the loop. Twice as many images are written: 17 MB/s at 20,000 edits/s. |
| No image for 20 s per GB after a load | An image that was due took 4 CPU seconds and 5.8 GB of allocation from the start. |
| Slices are copied into reused buffers | The heap grew by 0.7 GB during the reports, against 6.5 GB with two fresh copies of each slice. |
| Two bytes per replica: the version is sent only when it changes | A full report is 1.9 GB instead of 2.8. Not timed alone. |
| A run of 1,024 files is prefetched sequentially if 64 slices cover it, by one worker at a time | One thread: 30 to 34 ns per replica against 53 to 66. In the server: 53 CPU seconds against 69. |
| Extents take 32 bits in memory | 17.2 bytes per chunk against 21.2. |
| Extent lengths are bytes in the image, not varints | Parsing: 5.5 CPU seconds against 7.6, but decoding as a whole was no faster. |
| Workers link the directory entries | The serial part of adding blocks: 0.6 s against 2.4 to 5.2. |
| Report connections wait unread for the image | 2,500 fewer TLS handshakes. Not timed alone. |

A report that precedes the log is safe for the same reason as one that follows it: nothing is judged on arrival. Its
risk is memory, because each replica of a chunk that is not sealed yet becomes an object. So a slice with more than 256 of
them is aborted and repeated later. Slices are sorted by file id, so that is normally only a server's last.

## What failed

| Attempt | Result |
|---|---|
| A B+ tree in place of a `TreeMap` of leaves | Replay: 21.6 CPU seconds against 24.0. Kept, but half was expected. |
| Scanning eight-byte abbreviations in its nodes | Replay: 16.1 against 16.5. Kept for stat: 217,000 and 176,000/s against 193,000 and 169,000. |
| Merging without reference stores, with a faster varint decoder | 68 CPU seconds against 72. |
| Batches of 256 to 1,024 slices without the sequential prefetch | 48 to 52 ns per replica against 65 to 75 on one thread, and no clear gain on four. |
| Each decoding task adds its own block after the previous one | Loaded after 16 to 21 s. Suspected cause: 6,000 serial thread wake-ups. Removed. |
| The same in groups of 32 blocks | 17 to 22 s. Removed. |
| Transparent huge pages | 43 s against 51, 39 against 36, and 55 against 50 with a pause of 659 ms. Left off. |
| Uncommon traps | 38 s against 43 to 51 on a VM with warmer memory, and 43 against 55 on L. Left off, because a new leader would deoptimize. |
| Cards of 128 bytes | 40 s against 39. |
| One emulator for three servers | Its tunnel carried 310 MB/s, so the reports alone took 27 s. It now runs on several machines. |

## Result

Three servers on their own VMs, with writers: 30.5, 40.7 and 31.6 s with an empty log, and 41.3, 41.6 and 42.0 s with 95% of
an image threshold. `bench failover`, with everything on 16 cores, fell from 49 to 54 s to 35.6 s. The target is missed.

The slowest member had loaded its image after 16 to 20 s, and the vote gate waits for it. A full log then took 19 to 21 s,
for 16 CPU seconds of the loop. A server used 210 to 240 CPU seconds, and its tunnel most of a core, so 8 cores cannot
reach 30 s:

| Part | CPU seconds |
|---|---|
| workers: merging and decoding | 60 to 83 |
| gRPC and TLS | 48 to 63 |
| collector, with page faults | 35 to 53 |
| compilers | 26 to 33 |
| the loop | 14 to 19 |

## Less work per start

Three servers, the emulated chunk servers and 9,000 writers shared 16 cores of L with other work, without TLS. The log had 128 MB
or more. At a load average of 40 to 100 the same start took 60 to over 90 s, so the table compares CPU time. Some options
ran side by side, one per server of the same start.

| Change | Its own gain |
|---|---|
| A run's replicas are partitioned by pages of 64 files, which fit in the first-level cache | One thread, 256 slices: 30 to 35 ns per replica against 36 to 49. In the server: 44 to 67 CPU seconds against about 70. |
| Uncommon traps, which the launcher had disabled | Merging: 36 CPU seconds against 42 side by side, and 22 to 29 ns on one thread. Replay: none. They also [speed up calls](edit-throughput.md#stat). |
| Four compiler threads from 8 cores on | With six, side by side: merging took 39 CPU seconds against 67, of which 4 against 32 in C1's code. The one C2 thread had been busy with gRPC. That start had no leader. Four were not timed alone. |
| A create resolves its path once instead of three times, and a rename two paths instead of three | Not timed alone. |
| gRPC no longer searches all jars for OpenCensus in each new channel | That was 39 of the 108 CPU seconds of the emulator's connection attempts, and 12 of a writer process's 42. |
| Writers that only renew back their pings off to half a renewal interval | Not timed alone. |
| All together | 105 to 112 CPU seconds per server, against 179 to 185 before with an empty log. The start itself was shorter, which saves heartbeats and pings too. |

The feared cost of uncommon traps, a new leader that deoptimizes, did not show: a hot failover with 3,000 leases took 0.72 s.

| Attempt | Result |
|---|---|
| Decoding a slice in bulk, with the state in local variables | 30 to 34 ns per replica against 30 to 35. Removed. |
| `-XX:Tier3DelayOn=100000`, so that methods are profiled although C2's queue is long | Merging: 42 CPU seconds against 44. Left off. |
| Transparent huge pages, again | The collector took 31 CPU seconds against 17. Touching a GB costs 0.05 s if the host still backs it and 4 s if not, against 0.7 s in small pages. |

Reading and parsing entries are 1 of a replay's 12 CPU seconds, so they were not moved off the loop. Half of it is
renames in the directory of a million files, which miss the cache at every step.

On all 32 cores, `bench failover` then had its view after 22.6 s. The earlier 35.6 s were on 16, so the two do not
measure the gain. A full log with TLS took 42.9 and 30.3 s. In the second start the image took 13 s, and the
replay 17 s for 9 CPU seconds, because the loop also serves 11,500 connections. A third of the merging still ran in C1's code.

## Not tried

- Replaying before the election, from a commit index stored in the log. It would save the 2 to 6 s that the leader waits
  for the slowest member.
- Incremental images, which would remove most of the replay. An edit costs 5.5 µs here, spread over many cache misses.
- Delaying the clients' handshakes, which cost about 30 CPU seconds before clients backed off. Writers need the leader more
  urgently than repair needs the view.
- An ahead-of-time cache. The JVM's start takes 2.5 s.

## Where 8 cores go

Release 0.1.0's code ran on three virtual machines of 8 cores, with TLS, 9,000 writers and 120 MB of log. The view was
complete after 27.4 s in one start, and after more than 29 s in the next. A later build with a somewhat shorter log took
25.8 s. The target of 20 s is missed, and the cores are the limit: they were about 90% busy from the fourth second on.

| CPU seconds of one server in its first 29 s | |
|---|---|
| workers: decoding the image, and merging 936 M replicas | 37 to 38 |
| gRPC and TLS: 12,000 to 15,000 accepted sockets, and 1.9 GB of reports | 30 to 35 |
| collector, including the first touch of 7 GB | 36 to 38 |
| compilers, without their threads that had exited | 16 to 19 |
| the loop: the replay | 10 to 11 |
| whole process | 159 to 171 |

The machine's network tunnel takes about half a core more. So 20 s offer at most 150 CPU seconds even if all work were
parallel, and the JVM's start and the replay are not.

| Attempt, one start each | Result |
|---|---|
| C2's thresholds raised 5 to 33 times | Compilers 11 to 13 CPU seconds, but gRPC and TLS 44 to 47. No gain. |
| Huge pages, and promotion at the first collection | Collector 30 to 35. No complete view within 29 s. |
| A pretouched heap, and a young generation of 96 MB | 35.1 s. |

Reaching 20 s needs less work, not tuning: incremental images in place of the replay, and locations that a restarted
server loads from its own disk and verifies by each chunk server's digest, in place of full reports.

## A second attempt at 20 s

`measure-metadata-group` repeats the restart. Two kinds of machines ran it, both with 8 cores per server, TLS and 9,000 writers.

One server with 120 MB of log on an idle machine of 32 cores, whose other cores ran the emulators, alternately:

| | Image loaded, s | View, s | CPU seconds |
|---|---|---|---|
| before the changes below | 6.7, 6.9, 7.0 | 17.0, 16.8, 16.2 | 105, 103, 101 |
| with all of them | 6.3, 5.6, 5.7 | 15.8, 15.3, 16.0 | 98, 99, 101 |

So that machine met the target already, and the changes gain 6%. Three virtual machines on shared hosts, with 96 MB of log, need
116 to 203 CPU seconds for the same work. Their tunnel and stolen time take another 1 to 1.5 cores. Each value is one restart:

| Code | JVM options | View, s | The leader's CPU seconds |
|---|---|---|---|
| before | no cache | 32.1 | 171 |
| before | ahead-of-time cache | 28.5 | 150 |
| before | the cache, low priority for workers and compilers, and options of the last table | 30.8 to 37.0 | 169 to 203 |
| new merge, replay queued in batches of 256 KiB | the cache; chosen | 24.1, 24.6, 33.2 | 133, 138, 184 |
| the same | and less inlining, and promotion at the first collection | 29.5, 29.6, 25.0, 23.6 | 152, 148, 126, 116 |
| the same | and low priority | 24.0, 35.2, 31.5 | 117, 184, 163 |

The time follows the CPU seconds, at about 5.3 of them per second, and those vary by 60% between identical starts. No option
is resolved by that. A profile there had 33 to 40 CPU seconds in gRPC and TLS, 40 in workers, 19 to 25 in the collector and 18 to
21 in compilers, and no method above 7. The target is missed on such machines, and a slow start still exceeds 30 s.

| Change | Why, and its own gain |
|---|---|
| Slices are decoded in bulk and recorded without buckets. A server's only slot needs no lookup of the other slots' owners | One thread, in ns per replica: 11 against 13.5 for 256 slices, equal for 16, and 85 to 157 against 180 for one. It also removes a class. |
| The loop's next replay batch is always queued | The loop had replayed for only 3.7 CPU seconds in 12 s, because each batch needed two wake-ups on busy cores. Not timed alone. |
| Batches of 64 KiB, and 512 slices in transit | With two batches of 256 KiB queued, the view came 1 to 6 s after the leader instead of 0.6 s, on cores that were a third idle: each pull waits for the loop. On the idle machine that gap is now 0.3 s, as before. The rows above precede this change. |
| An elected member hands over to one that has finished the replay | In one start a follower was ready after 25 s and the leader after 36 s. The rows above precede this change too, and only a test covers it. |
| Most files share one array of version runs after a load | One object and 32 bytes less per file. Not timed alone. |

| Attempt | Result |
|---|---|
| A merge on flat arrays of a run's words, with the decoder inlined | 6 to 11 ns per replica for 256 slices, but 600 to 1,100 for one, and a second copy of the slice format. |
| `-XX:MaxInlineLevel=6 -XX:FreqInlineSize=120 -XX:InlineSmallCode=1000` | Idle machine, side by side, with the cache, low priority and huge pages: 22.0, 16.3, 16.9 s against 21.3, 17.1, 16.6. |
| Two compiler threads | The same comparison: 23.0, 18.1, 17.0 s. |
| `-XX:ThreadPriorityPolicy=1` with low priority for workers and compilers | Idle machine: a leader after 17.4, 16.9, 14.5 s against 16.9, 15.7, 15.6. |
| Transparent huge pages | A leader after 15.7, 15.0, 13.6 s in those starts. In one other start the image took 3 s longer. Left off. |
| Generational Shenandoah | No leader within 37 s on the virtual machines. |
| Replaying before the election, up to a commit index that each entry carries | Not built. After an override of the vote gate, a returning member must be able to drop committed entries, which it could not do once it has applied them. |
| Delaying the clients' handshakes until the view is complete | Not built. The view would come earlier, and the last writer later. |

## A third attempt at 20 s

`bench failover --tls --full-log --chunks 312000000 --chunk-servers 2500 --leases 9000` fills the log with creates, closes, deletes and renames in the largest directory.
Each server had 8 cores of one idle machine, and the emulators and writers shared the other 8. With 127 MB of log the view was complete 28.8 and 25.6 s after the kill.

In the second start the image was loaded after 7.7 s, and the replay took the other 18 s. The loop used 13 CPU seconds, 10 of them for the edits, with no
method above 0.9. The whole process used 107 CPU seconds, or half of its cores. So the replay's one thread sets the time.

| Change | Why, and its own gain |
|---|---|
| A member stores its commit index, and replays up to it while its vote gate waits for members that are starting too | The replay no longer waits for the slowest image. On one machine the members load equally fast, so there is no gain to measure. An earlier objection was that a member cannot undo entries that an override has given up. It now stops and is refilled, as one that was only cut off does, and it never replays early beside a running group |
| The image threshold is a 24th of the image and at least 64 MiB, half of what it was | It halves the edits to replay. Its gain is not established: the only start with 63 MB of log had no view after about 21 s, when it was stopped, on a host that withheld CPU time. It doubles the images, to 34 MB/s at 20,000 edits/s, and a follower must download one within 48 s at that rate |

So 20 s are not shown. The next steps are a replay on several threads, or incremental images.

## A restart beside 100,000 feeds

With the halved threshold, a full log of 61 MB and 9,000 writers, a server used 92 to 113 CPU seconds: 26 to 37 in workers, 21 to 24 in gRPC and TLS, 12 in the collector, 10 in compilers and 7 on the loop.
With 100,000 feeds the leader used 248, because [the slices no longer merged](bugs/late-reports-delayed-complete-view.md).

| Change | Its own gain, in CPU seconds of one profile on a saturated machine |
|---|---|
| Batches take the lowest file ids, and each run of files has its own monitor | workers: 29 to 34, from 66. The two were not timed apart |
| Certificates are sent uncompressed | 0.8 of the handshakes' 4.5 had been spent in zlib |
| The benchmark no longer polls the whole status | 4.7 of the leader's loop. This was an error of the measurement, and both columns below lack it |

`bench failover --tls --chunks 312000000 --chunk-servers 2500`, reduced to its restart, ran alternately on an idle AMD EPYC virtual machine of 32 cores. Each server had 8, and the emulation the rest. Seconds to the complete view:

| | Before | With the first two changes |
|---|---|---|
| `--leases 9000 --full-log` | 27.7, 22.6, 21.3 | 21.2, 19.5, 20.3 |
| `--leases 100000 --sessions 200` | 41.1, 33.4, 38.6 | 30.3, 33.6, 30.1 |

A second series of the last row also had the [paced reports](report-traffic.md) and [few reserves](reserves.md): 31.6, 33.6 and 31.7 s, against 46.4 on a disturbed host, 34.6 and 35.8. They cut the benchmark's CPU time
by a quarter, and did not shorten the start. That build was not profiled, and its servers reconnect up to 2 s later. **P6's 30 s are still missed with 100,000 feeds.**

**What stands in the way.** With 9,000 writers the start is bound by its 150 to 215 CPU seconds on that processor, and no method has a tenth of them. Locations from the server's own disk would remove the 1.9 GB of reports and the merge,
but need a new stored format. With 100,000 feeds the leader's loop is the limit: 21 CPU seconds, of which 5.5 take the open replicas, 4.7 replay the log and the rest serve the feeds' backlog.
