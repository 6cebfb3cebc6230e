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

A healthy spool's data files are deleted after seconds, before the kernel writes them back. Only a cluster that is more than
1 s behind causes syncs.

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
recorder's machine has. `--flush-interval` gives the other trade-off.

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
