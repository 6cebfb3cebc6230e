# Footage by time

## The problem

Release 0.3.0 stored no capture time. After a recorder's restart, a request for 20:56:30 gave the frame of 20:56:41, and a clip across a gap was silently 60 s short.
Its only index was the gateway's scan of MP4 fragments, at 24 s of disk time per recorded hour. [packet-format](packet-format.md) gave each packet a time. This entry is about the rest.

## Where the index lives

| Option | A timeline of 90 days costs | Why not |
|---|---|---|
| a second file per recording | 2,160 reads | doubles the flushes, and can disagree with its recording after a crash |
| marks in the chunk indexes alone | 120,000 index reads at 8 Mbit/s | a pause can be in any chunk |
| every key frame in the log | no read | 9,000 edits per second, and 3,600 entries per file in the heap |
| **marks in the chunk indexes, and runs in the inode** | one listing | chosen |

The runs travel in the seals and the close that a writer sends anyway, so there is no new log entry. One run packs into 8 bytes: 39 bits of start and 24 of duration,
in the 10 ms of the spool. With the reference for other files, an inode grows by 12 bytes. A byte array would have taken 36.

**A recovered file** has bytes that no writer summarized. A fence result could carry their marks, but the recovery would then have to merge marks as it merges damaged extents.
It logs a run that says "read the marks" instead, with loose bounds. That costs each later timeline within those bounds one index read. A file that crashed in its first chunk has no lower bound,
so every query for an earlier day reads it too. One more edit after a file's first flush would give it one, at 9,000 edits per roll-over.

**The leader filters.** Listing the directories would send 130,000 entries for one day of a feed with files of a minute. The leader's walk still examines them, 8,192 per page.
A time range per directory would avoid that, but would have to follow every rename.

## Finding a time in a run

A model of 1,350 chunks in 24 hours, with 2,000 searches per cell. Each cell has the mean rounds, the most rounds and the mean index reads. A round costs about one seek.

| Probes per round | constant rate | day and night, 4 to 1 | that, with bursts of motion |
|---|---|---|---|
| bisection | 9.5, 11, 9.5 | 9.5, 11, 9.5 | 9.7, 11, 9.7 |
| interpolation | 1.1, 2, 1.1 | 5.7, 15, 5.7 | 6.3, 18, 6.3 |
| that, two more at 1/24 of the range, and the middle (the first version) | 1.1, 2, 3.3 | 2.7, 4, 8.9 | 3.1, 6, 9.8 |
| interpolation, and extrapolation from the bit rate at each bound | 1.1, 2, 1.1 | 3.0, 5, 4.6 | 3.5, 6, 6.1 |
| **that, with two more at 1/8 in the first round** | 1.1, 2, 2.9 | 2.4, 5, 5.4 | 2.9, 5, 6.4 |

## What a capture time is

The first version took the arrival of each frame. A clock in the picture showed four errors.

| Error | Cause | Now |
|---|---|---|
| MP4 was a fragment late | an encoder holds a fragment until the next begins | it starts when its predecessor arrived |
| a clip gave frames from 6 s before the requested time, and a link leaked them | the fragment that a pause interrupts leaves the encoder after the pause | it is dated before the gap, and covers only what its timestamps prove |
| Matroska had a gap of 1 s at each roll-over | wrong guess: clusters for a pipe are so short that arrival would do | as MP4. A cluster's duration is known only at its end, so the previous one predicts it |
| a clip omitted 5 s that a paused ingest server had stored | those frames got the time of the resumption, and counted as an overlap | frames that waited for the receiver are dated by their timestamps |

Dating all late frames by their timestamps would be simpler, and an ingest server does so, because a camera's timestamps follow its clock. Without that, a partition hid the frames
that TCP delivered afterwards, and an HLS source was 99% gaps. But an encoder on a pipe that is stopped for a minute and then catches up has continuous timestamps too, and its pause must show as a gap.
So the recorder notices its own stalls, by a step every 500 ms for 10 s after the last input. A first version watched for 30 s, which the test of an idle recorder caught.

**When a backlog ends.** The first rule was 200 ms of frames at their own rate. One delay of a cold JVM met it, so a restart of `record` showed a gap of 2.3 s, and a clip omitted 5 s.
Now the delay, arrival minus timestamp, must reach 0, or not fall for 1.5 s. In the second case the source has paused, and the frames that no flush has taken move behind that pause. Two versions of this were wrong:

- Each rise of the delay restarted the 1.5 s. A source with half the rate of its timestamps then stayed in the backlog for ever, and was 44 s off after 87 s. Only one rise between two falls now counts.
- A scan from a checkpoint forgot the backlog, so the checkpoint got its frame's time. A standby scans again every second, and lost one frame's duration each time, because a cluster of one block
  has no known duration. It drifted by 1 s, and a clip omitted 25 frames. Only a frame that has waited now stores its time, and the next cluster makes up for the first.

A mark must exist before its byte is written, and the gateway withholds only 128 KiB. So a parser reports a key frame early: MPEG-TS at its flag or after 256 packets, MP4 at its `moof` box, and Matroska at the block's header.
For the same reason the gateway cannot correct the burst at the start of a stream, and a recorder delays its first flush for it, by at most one interval.

The last byte of each flush has a mark, so a recovered file ends at a known time. That costs one packet of 49 bytes per flush. A time on the empty flush packet was rejected, because copies may drop those packets.

**A backward step of the clock** looks like a takeover: two runs with the same times. A flag tells them apart. Slewing the times instead would keep them in order, but wrong for as long as the step was large.

## Clips

Concatenating the stored bytes fails for MP4 and Matroska at every roll-over, and gives MPEG-TS a wrong duration after a restart. Each container therefore has a remuxer that changes only timestamps and framing.

- One shift applies to all tracks, and changes only when one would go back or all would pause. A PES packet of audio has no duration, so taking that of the previous one made the next overlap it. It now gets half as much again.
- A change of resolution repeats the parameter sets before each key frame, which ffmpeg and GStreamer both follow. A second sample description was not tried.
- A change of codec is refused. In MPEG-TS it is valid, but ffmpeg decoded none of the later frames.
- After a gap, the leading pictures of an open group were decoded against the frames before the gap. Omitting them was not enough: ffmpeg still ordered the key frame of H.265 among the old ones. It now becomes a broken link.
- A key frame inside a cluster or fragment had the time of that unit's start, and served as a cut. A clip then lost the frames before it at a takeover. It now has its own time and a flag.

### Where two recorders overlap

The first rule was that equal times are equal frames, within 100 ms. Numbered video went through pauses, stops and kills of three ingest servers, as H.264 in both containers and as MJPEG.

| Rule | Result |
|---|---|
| cut by time | 4 of 8 clips repeated up to 50 frames. An earlier test had 14 of 20 exact |
| cut at a common frame, with the new rule for backlogs | 7 of 8 exact. The other one was the standby's drift |
| that, without the drift | an independent, model-run test found each frame once after kills, stops and pauses, in five encodings |

The two changes of the second row were not measured apart. Better times alone cannot be exact: MJPEG has a key frame every 40 ms, and an ingest server reads every 100 ms.
Dropping each frame whose digest has been written would need no search, but would remove a still picture or a loop. For the same reason a frame that recurs within 2.5 s is no junction, and the later run may date it at
most 2.5 s later: an encoder that replays a file after a restart would otherwise hide the earlier run. Without a common frame, times still decide, since two encoders of one camera must count once. That rule hides the footage of a
recorder whose clock was far ahead. Telling the two cases apart needs an identity of the stream in each run, which the inode's 8 bytes cannot hold.

### Several feeds in one directory

A file does not store its feed. The leader refuses a path above the directories of two feeds that it knows. Names alone cannot tell `cameras/7` from `2027/7`, so for other files the reader compares
the frames of overlapping directories. Two cameras in one directory look like a takeover.

## Playlists

- ffmpeg and GStreamer ignore a second `EXT-X-MAP`, and stop at a new resolution of MP4. Parameter sets in the segments would help, but segments are stored bytes. Such a playlist is refused, unless the player says that it resets its decoder.
- GStreamer 1.22 ran its type detection on the `EXT-X-MAP` of MPEG-TS alone, and three packets were too few. The mark of a key frame now includes the tables before it, and there is no map.
- A file of MPEG-TS can end with the tables of the next key frame, which must not become a segment. Recognizing them by their size also dropped a key frame of one packet just before a pause,
  and with it the reference of the frames after the pause. A range of that size is now read, which costs a playlist up to one small read per run.
- A live playlist needs sequence numbers that all gateways agree on. Numbers from time slots need a key frame in every slot. They count from a time in the URL instead, to which the first request is redirected.

## Links to a time range

A grant covers a whole file, and a link's holder can reach the leader. Chunk servers could enforce a range from their marks, but the bytes before a chunk's first mark have no time there.
So only a gateway may redeem such a link. The first version checked the role of the connection, which a gateway without TLS cannot prove. It now presents a secret that only nodes can derive.

## What still scans

`?follow&start=` reads only the fragments near its target. `?indexed` still scans: its `sidx` must list every fragment of every track with exact timestamps, and marks have neither.

## What a last check still showed

One run on real processes beside a full test run, with ten feeds through three partitions. Neither observation was traced, or reproduced in a test.

- After an ingest server was cut off from its H.264 camera, the timeline's gap ended 0.5 s before the first stored frame.
- One clip of an MJPEG feed with two receivers ended two frames early.
