# The cluster records cameras itself

A camera needed ffmpeg, a `record` JVM, a supervisor, a token and a spool: 70 MB or more and 3.8% of a core. When its machine died, nothing restarted it.
[The design](../docs/design/ingest.md) describes the result. All figures here are from four cores of a 32-core virtual machine that other jobs overloaded
(load averages of 50 to 200), with the cluster, MediaMTX and the encoder on the same four cores.

## Where a second receiver continues

Two ffmpeg processes number their timestamps and packets differently, and an ingest server's token cannot read the recovered file.

| Option | Problem |
|---|---|
| keep a fixed window, such as 30 s | loses frames when the writer's backlog was longer, and otherwise repeats 30 s |
| compare arrival times, also through the leader's clock | a writer that was paused gets old frames late, so it would vouch for frames that it never had |
| **compare a digest of a key frame's payload** | needs a parser of 100 lines for the two containers. A source that encodes per connection never matches, and is stored twice |

A report that is lost or late only keeps more input. Two details came from listing what a match does not prove. The muxers interleave audio differently, so one more
group of pictures stays. A writer that has reconnected reports a later key frame without having the frames before it, so the report names its connection.

A planned stop and a move use the same mechanism: they add a second receiver. An exact cut at one key frame would need a second protocol, and would drop the old
server's spool on the word of the new one. So a handover stores 1 to 4 s twice.

## The budget of 5 s and one group of pictures

`record` flushes at key frames, so a dead machine would hold one group unflushed, and its successor would wait for another. An ingest server flushes between key
frames. That leaves 1 s unflushed, 2.5 s for the detection, 0.25 s for the next heartbeat, and about 1 s for the start of ffmpeg. That start takes about 0.1 s of CPU, so a
server that inherits many more cameras than it has cores misses the bound. A pool of idle children would hide it for 12 MB each, and was not built.

## Threads

The recorder appends to its spool on its loop. An executor for each read and write would cost two thread switches per block. Virtual threads keep their carrier
during file I/O, so a few hung spools would stop all. Each spool therefore has a platform thread, which collects 100 ms of frames per append.

That worked with 60 cameras on one server, and **collapsed with 100 on three**: no feed was recording after 3 min. In a cold JVM, the runnable feed threads took 0.9 to 1.6 cores while
the compilers got 0.1 to 0.2, so the code stayed slow. Heartbeats were over 2.5 s late, the leader moved 40 to 100 feeds at a time, and each move started more children. Three changes
were made together, and not measured apart: a semaphore with one permit per core, which a task loses after 250 ms; `nice` for the children; and no feeds for a server that keeps falling silent.
The same run then had no false detection on saturated cores. `setsid` for the children had also been wrong: with autogroups, each one weighs as much as the whole JVM.

## ffmpeg

- The source is in an ffconcat script on a pipe. Its `option` directive sets the allowlists per source, so the script's own `pipe` protocol is not inherited. It needs ffmpeg 5.0, which a trial at the start checks.
- MPEG-TS takes G.711 and MJPEG as private data with only a warning. The server reads the codecs from the log before it accepts any output. Matroska for all would have lost HLS.
- The concat demuxer does not declare discontinuous timestamps. After an encoder's restart within a UDP stream, 705 frames were stored 11 µs apart. An independent, model-run test found that. An overlapping
  connection now replaces such a child. The first fix missed a stream older than 60 s, whose restart the inner demuxer takes for a wrap; its test passed, but only after 2 min. The `setts` filter could rebase each stream, but not keep audio and video together.
- A test failed at times with "a file that does not play", when the video's timestamps stepped back at a sender report of RTSP. ffmpeg has no option to ignore those reports. The step did not recur in 2 min with a publisher that
  was stopped 80% of the time, except once by 7 ms in the audio, and the test is strict again.
- The first frame of an RTSP connection has no presentation time. If it was a key frame of video with B-frames, the muxer failed, in 7 of 40 connections. A planned stop took that for a camera that accepts one connection, and
  lost 38 frames. Dropping that group of pictures left 0 of 40. The `setts` filter could have kept it, but would delay every frame until the next one.
- A Matroska cluster stayed in the child for up to 1 s, and was lost with it. The limit is 100 ms now.

## What the simulator and the independent test found

- After a pause or a partition of about 3 s, the old writer learned of its replacement and stopped before the successor had a key frame: 1 to 9 frames in 7 of 150 seeds. That was within the bound, but avoidable. It now lingers.
- A server that was cut off from the cameras but not from the cluster kept its feeds. Moving every failing feed would move dead cameras in circles, so an additional receiver tests the other server first.
- A writer restarted within the timeout and kept its role. Its standby held the gap until a replacement had a key frame, and was destroyed 7 s later: 12 frames. A restart now swaps the two at once.
- A failed move was not retried within a term, so the next leader moved the feed. Such marks now expire, and a new leader waits before it balances.
- The planted standby that discards nothing survived 60 seeds, because the allowance for repeated frames exceeded the length of a run. It is a third now.

## Costs

With 60 cameras at 4 Mbit/s on one server: 0.76% of a core per camera in the JVM and 0.59% in ffmpeg, and 12.9 MB and 12.4 MB. Most of the JVM's share was an unbounded young generation, which now has 64 MB: 7.4 MB per camera.
500 cameras at 0.2 Mbit/s on one server did not reach a steady state in 3 min at a load average of 380. Many stayed `cluster_slow`, and the start of the 500 threads delayed one heartbeat
beyond the timeout. The cause of the slow flushes was not traced beyond the saturated cores.
100,000 definitions were imported in 27 s and listed in 6 s on two cores. The leader's live heap was then 70 MB, and its idle loop took 0.1% of a core.

On an idle machine of 32 cores, with HTTP sources and the cluster in tmpfs, one run each:

| cameras | event | result |
|---|---|---|
| 30; 300 on three servers, 4 Mbit/s | kill | 3.6 s; 4.1 s lost, where 6 s are allowed. An overloaded machine had lost 9.3 s |
| 500 on two, 1 Mbit/s | pause | 4.5 s lost, although one server started 250 children at once |
| 100 with two receivers | pause | none lost |
| 500 on one, 1 Mbit/s | none | none lost; 21.7 MB and 0.78% per camera |
| 500 on one, 4 Mbit/s | none | **failed twice.** The server spooled 200 MB/s and uploaded about 60, with 3 cores busy and the chunk servers half idle. The cause was not found |

With these sources a child took 16 to 34 MB, and with RTSP 12. So 300 cameras at 4 Mbit/s took 41 MB each, at 1.3% of a core.

Scanning MPEG-TS was 57% of the CPU of `record`. The best of 30 scans of 4 Mbit/s video, in ns per byte of thread CPU time on a busy machine:

| | first compiler, as in `record` | both, as in an ingest server |
|---|---|---|
| before | 8.3 to 8.6 | 3.0 to 4.0 |
| the signature search tests eight offsets per step | 6.4 | 2.4 |
| that, and a short path for a packet that only extends a frame | 4.8 | 1.7 |

That is 0.24% and 0.09% of a core per camera, so the rest of the scan is no longer the largest cost of an ingest server.
