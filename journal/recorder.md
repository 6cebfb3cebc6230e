# A recorder that loses no frame

The storage layer lost no acknowledged byte, and yet footage was lost on the way in: 4.1 s when a recorder crashed and was
taken over by hand, and 78 s when a roll-over met 135 s without a leader. `record` wrote one file, so users rolled over with
ffmpeg's segment muxer, which drops a segment that it cannot open.

## One path through the spool

| Option | Problem |
|---|---|
| write to the cluster, and spool only when it stalls | a second path that runs only in outages; a crash loses the unflushed second in memory |
| spool each output file | the tail after the last boundary must move to another file at a roll-over, and a restart must undo a half-done move |
| **spool the raw input, and describe files as ranges of it** | every byte is copied through the page cache once more |

A healthy spool's data files are deleted after seconds, before the kernel writes them back. Only input that stays unacknowledged for 3 s
is synced. The first rule, "no acknowledgement for 1 s", never synced a backlog of minutes that was shrinking slowly.

Every failure, and a restart, takes the same three steps: claim the feed, wait for the recovered length, continue in a new file.

## Expiry or takeover

After an expiry the recorder must go on, and after a takeover it must stop. The client sees `LEASE_LOST` in both cases.

| Option | Problem |
|---|---|
| treat a live session as proof of a takeover | a partitioned recorder is expired and then taken over, which is the usual order |
| notice that the next file's name is taken | up to an hour late; the standby must guess the other's names and suffixes |
| a cause in each inode | memory for every file, and still nothing for a takeover after the expiry |
| **a logged feed with an owner** | a new table in the log |

The table also gives the standby one edit that fences every open file, lets the cluster delete the unused file that was opened
ahead without a delete permission for the camera, and is what keeps a dead feed visible.

## Neither lost nor repeated

A file after a lost lease starts at the recovered length, and must be playable alone. If that length is between key frames,
either the frames up to the next key frame are lost to a player, or those since the last are stored twice. Both are zero only if
the length is at a key frame, so flushes wait for key frames. With 2 s between them, that doubles the footage that only the
recorder's machine has. `--flush-between-key-frames` gives the other trade-off. `--flush-interval` used to imply it, so a user who
asked only for more flushes got repeated frames.

Two exceptions remain, because a repeated frame is the smaller harm. After 2 s without input the last frames are flushed: they show
why the camera stopped. After 9 s without a key frame the cluster would report a stall. Appending the rest of the group of pictures
to the old file would be exact, but a recorder never reopens a file whose lease it lost.

For MP4 and Matroska the proof of a key frame arrives one fragment late, so the recorder predicted it. The test tolerated 24
repeated frames; at zero it failed with one, from a Matroska cluster that had ended by size. Now only MP4 is predicted, after two
groups of one fragment each. A stop predicts nothing: the next file's start moves forward once the proof arrives.

For the same reason SIGTERM reads on to the next key frame, and leaves its start in the spool. Appending to the closed file
after the restart would also have worked, but needs a permission that a camera should not have.

A standby fences only once it has a key frame. Otherwise the frames between the fence and its first key frame are in neither
recording, and a standby that cannot reach the camera stops a healthy recorder.

A restarted recorder cannot know whether its encoder restarted too. The pipe's inode is no evidence, because a named pipe keeps
it. The content is: `ftyp` or an EBML header starts a stream, and in MPEG-TS the packet phase or a continuity counter breaks.

A wrong guess: ffmpeg starts a Matroska cluster at every key frame. It does not while the current cluster is below 4 KiB, and at
500 kbit/s that held for four key frames in a row. The frame count showed it as one unplayable file in six. Such a cluster's size
is now rewritten as unknown, so that a file can end inside it.

Two kinds of repeated frames appeared only with MP4, whose fragments arrive whole. A recorder that restarted within one fragment's
time chose the start of its next file before the `moof` box that proves a key frame had arrived, and went back one fragment. And a
stop within the first fragment had no header yet. Both now wait for the next fragment.

A second wrong guess: the time between reading the pipe and writing the spool is too short to matter. On a busy machine, one
SIGKILL in about 15 fell into it, and cost 40 frames: those in the lost read, and the rest of their group of pictures. `splice`
moves the bytes in one system call, which takes from the pipe only what it has written. A test that kills a busy recorder four
times failed before the change. After it, 48 kills under the same load lost no frame.

## A takeover repeated 103 frames

Both recorders receive the camera's frames from the standby's start until the first one exits. The standby stored all of them, and so
did the first recorder's files and its drained spool. They share no offsets or timestamps, because each has its own ffmpeg.

| Option | Problem |
|---|---|
| cut by wall-clock time | two clocks and two delays; an error loses or repeats a whole group of pictures |
| the standby reads the end of the old file | a record-only token cannot read |
| the standby starts at its last key frame before the fence | if the first machine is dead, that discards frames that nobody else has |
| hash each key frame in the container parsers | three implementations, and the MP4 and Matroska parsers skip the samples |
| **exchange 16 pieces of 8 bytes from a key frame, through the feed's record** | needs copied video, and at least 4 KiB per group of pictures |

The fenced recorder publishes where its files end, and the standby starts there if it has that frame. Otherwise the standby publishes
its own start, and the drain ends there. Without a unique match nothing is discarded.

The first version matched one key frame, and trusted a standby that was still running to have everything after it. An audit gave the
standby a gap in its input, and the drain deleted the only copy of 299 frames. Now each side lists its acknowledged key frames, up to
16, and a recorder discards only a sequence that matches one by one. The result is 0 lost and 0 repeated, also with
separate ffmpeg processes in all three containers. The price is up to 8 s before a standby's first flush when the first machine is dead.

That stricter match failed for a standby that joined MPEG-TS between two program tables: without them, its first frames all counted
as key frames. They now count as none.

The exchange was then removed. An independent test lost footage through it in three ways: a gap between two matching key frames, a
still picture whose key frames begin alike at different times, and audio that the muxer writes after the video of its time. Listing
the size of each video frame cured the first two, but not the third. Only identical bytes prove that the other recorder has
everything, and two ffmpeg processes never produce those. A takeover repeats frames again.

## A full disk, and a socket

A backlog that filled the disk could never be uploaded: deleting a data file needs a new index first, and the failed write ended the
recorder, also at every restart. Writing the index in place would need two copies and a rule for a damaged one. Instead a backlog
leaves 64 MiB free, and a failed index write is repeated. That did not help if another program filled the disk, so spool format 2
has the two copies after all.

`splice` needs a pipe on one side, and a private pipe between the socket and the file dies with the process. So a socket is peeked,
stored and then consumed, with a marker file for a kill between the last two steps.

## Power loss

After real power losses on ext4, 9 files ended in up to 4 KiB of zeros. An append into a block that is already on disk can store the
new size without the data. Trimming zeros would cut input that ends in zeros, so a data file now ends at each sync, and before the
kernel's own writeback after 30 s. An earlier writeback, as under memory pressure, can still leave zeros. Those are
trimmed, but only after a reboot and beyond the last sync, where input may be lost anyway. That rule had a test, and no run with a
real power loss. [Checksums](bugs/spool-uploads-zeros.md) later replaced it.

## Memory

One recorder of 8 Mbit/s over TLS, after 22 s, on a shared machine (MB; each row includes the ones above it):

| Change | Resident | Private |
|---|---|---|
| the options of the other client commands | 226 | 191 |
| C1 only, one I/O thread, a 2 MiB young generation, 256 KiB Netty chunks | 118 | 86 |
| the class cache mapped at its own address, one malloc arena, periodic trimming | 110 | 60 |
| methods compiled after 10 times as many calls | 106 | 56 |
| instead, no class cache | 97 | 64 |
| instead, a class cache trained on `record` alone | 98 | 48 |
| instead, no class cache and no compiler (3 times the CPU) | 93 | 61 |

The JVM relocates its class cache by default, which turns 42 MB of shared pages into private ones. The rest of the resident
memory is shared by all recorders of a machine, so a further feed costs the private column. A second cache was not worth its
training run.

With all changes, four recorders without TLS had 102 MB resident each, of which 51 MB were private, and a proportional set size of 57 MB.
The released recorder beside them had 133, 102 and 112 MB. It copied 300 MB from a file in 1.6 s, and the new options take 1.8 s.

A second attempt aimed at 80 MB resident, with TLS (MB, after 25 s, on a shared machine; repeated runs differ by 3):

| Variant | Resident | Private |
|---|---|---|
| the client commands' ahead-of-time cache, as before | 120 | 67 |
| a class archive of exactly `record`'s 5,774 classes | 108 | 57 |
| the same, interpreted (3 times the CPU) | 100 | 50 |
| no archive at all | 101 | 78 |
| **the JDK's own archive** | 102 | 69 |
| that, with a tighter heap, 30 of the 80 jars, no pooling and no inlining | 94 | 61 |

The ahead-of-time cache links all its classes at the start, so each recorder touched 48 MB of it and dirtied 18. No variant reaches 80:
the JVM's code takes 23 MB and the classes 37, before any heap. Unmapping the pages that only the start-up touched would lower the
figure and free nothing, since all recorders share them, so it was not done. Without the cache the start is slower, so the input is
now read while the client starts.

On an idle machine, with four recorders, dropping the cache took the resident memory from 117-120 to 101-103 MB. It raised the private
memory from 63-66 to 68-70 MB, and cost about 1 s of CPU at the start. The proportional set size stayed at 74-75 MB.
