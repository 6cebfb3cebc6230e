# The share of a running feed

## The problem

Whatever flushed had the feeds' priority. The journal made that worse than the shared log had been, because it absorbs bulk faster than the disk destages it, until it is full for everyone.
With journals of 512 MiB on a modelled SSD, feeds waited 5.0 s beside 16 streams that flush each MiB, 9.1 s beside 128 streams of 2 MiB files, and 34 s at three times the capacity.

## Choices

| Question | Choice | Rejected, without a run |
|---|---|---|
| what a feed is | a stream whose caller has idle time, measured in the writer | a rate limit: on hard disks a bulk stream gets 5 MB/s, less than a camera of 100 Mbit/s. A declared name: it says nothing about the rate |
| who yields in an overload | the newest feeds, by an age that survives roll-overs | fair queueing alone gives a running feed a third of its rate. File ids cannot be forged, but start anew each hour |
| where to order | in the journal's batch | a gate before the store repeats its deferral, timers and fences |
| a disk's capacity | the upper quartile of its destaging steps | the journal's fill alone comes too late: 400 feeds fill gigabytes before the first step is due, and a pass frees nothing until it has synced all of them |
| flow control | a window per hop, which overcommits and shrinks | true credit would let 1,000 idle feeds hold 1 GB |
| where to refuse | at a file's first allocation | at its create, whose retry may already have committed |

## What each step gained

Single runs of `measure-neighbors` on four saturated cores, with four servers, 14 feeds and journals of 512 MiB, so they show directions only. Worst waits in ms, and the neighbors' MB/s.
Steps that share a row were not measured apart. The first row and the second row's runs with an SSD had both compilers of the JVM, and the others only the first.

| Step | SSD: 16 flushing streams | 128 of small files | Journal on the disk: 16 | 128 |
|---|---|---|---|---|
| before | 4,968; 65 | 9,093; 40 | 12,968 | 25,002; 20 |
| pace, batch order, windows, and a quota of unwritten bytes | 966; 56 | 1,052; 30 | 1,120; 8 | 15,270; 0 |
| queued streams do not hedge; the quota counts syncs; first windows of 512 KiB; feeds pass bulk on a connection | 445; 27 | 138; 9 | 958; 15 | 1,438; 0.5 |
| journals of 1 GiB; a fence no longer promotes queued bytes; bulk bypasses a journal on its disk | 456; 62 | 71; 1 | 321; 24 | 200; 3 |
| a replica's turn lasts 3 MiB; an ended stream's queue is dropped; journals of 2 GiB | | 310; 52 | | |

- **A lower priority caused a hedge storm.** 16 streams left 500 replicas on a disk, each of which cost a sync, and the journal filled. Members now say that a stream is queued.
- **A fence first had the highest priority.** Deleting 128 open files then put all their bytes before the feeds for 1.4 s. They are unacknowledged, so they are dropped.
- **Turns of one write** spent the disk on syncs of 512 KiB, while each stream waited for its other two servers.
- **Only long steps were samples** at first. The simulator showed that many slow feeds then never raise the alert.
- **The first rule for refusals lost footage.** An HLS camera's next segment is a new file, and ffmpeg does not retry. Chunked uploads and manifests now count as named feeds, so they also escape the headroom.

## Results

Three alternating runs of 05824287 and of this design with all other changes since, on 32 virtual cores with four clusters of eight cores each. Disks are modelled, with journals of 2 GiB, without TLS, and the JVMs
use only their first compiler. Each load lasts 15 s, and the waits include its start and its end. The host withheld 116 to 252 s of processor time from each old run and 4 to 42 s from each new one, which favors the new.

| Load | Worst wait in ms: old | new | Neighbors' MB/s: old | new |
|---|---|---|---|---|
| none; six servers, 22 feeds, SSD | 218, 28, 25 | 28, 26, 27 | | |
| 16 streams that flush each MiB | 10,297, 1,987, 1,435 | 263, 448, 133 | 40, 93, 191 | 126, 113, 119 |
| the same without an SSD | 11,100, 11,436, 11,035 | 332, 204, 234 | 31, 38, 42 | 27, 27, 28 |
| 16 greedy named feeds, a killed server and its repair | 707, 563, 481 | 360, 250, 163 | 55, 77, 149 | 105, 106, 125 |
| 400 new feeds of 1 MiB/s on three servers with 11 feeds | 11,567, 14,795, over 24,543 | 1,905, 3,717, 4,033 | 48, 106, not reported | 71, 73, 78 |

The old rates include bytes that were still in the journals. In one run on four cores, 128 streams of 2 MiB files went from 10,060 ms and 181 MB/s to 310 ms and 52 MB/s, and beside 128 of 4 KiB files the new worst wait was 45 ms.

## What still stands in the way

- **100 ms beside bulk is missed.** The median is 10 to 19 ms. The worst flushes spent 108 to 302 ms in a server's event loop or in forwarding, which both serve bytes in order of arrival. The runs on four cores had their worst waits when the load
  started or ended. Feeds would need connections and socket loops of their own. Without an SSD the feeds alone wait 86 to 105 ms.
- **250 ms in an overload is missed.** The medians are 18 to 48 ms. In one traced run the eight worst waits fell within 2 s around the end of the load, when the journal had also reached the limit for bulk. Most of their time was the wait for a hedge.
  A server then had 1,150 queued streams for 400 new feeds, because their hedges stay open. Which of the three stalls the running feeds was not isolated. With 150 new feeds on disks of 60 MB/s the worst wait was 268 ms.
- **Bulk pays** about a third of its rate without an SSD, and 38% of the best old run with one.
- A feed that shares a client with bulk streams also shares `client.buffer.size` with them.

## The upload on a link of 200 kbit/s

Hedges of 128 KiB took the link for 5 s each, so the head of the first chunk saw 4 s of silence and closed its connection. Each new chunk then sent 128 KiB every 3.7 s, faster than the link drained, and none arrived in time.
Sending now pauses after two such losses, and a writer takes back the packets that its stream has not sent. The two were not measured apart.
