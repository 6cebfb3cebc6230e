# The recorder derives its files, and records its continuity

The recorder of 0.3.0 had 21 commits on one class, and over a dozen known issues. Its splitter was an implicit state machine over seven flags, with three
threads per feed that polled, and it printed to stderr. Each fix added a case, because it guessed three facts: whether the input after a restart
was the same stream, whether text belonged to a container, and whether a standby had a picture. A wrong guess discarded input.

## What the spool stores

| Option | Problem |
|---|---|
| keep the list of segments, and make its states explicit | the list is a second copy of what the input implies. Remainders, fallback checkpoints, restart offsets and the restorer all existed to repair it after a crash, and each roll-over needed a synced index before more input could be read |
| spool parsed units | gives up the atomic `splice`, and a parser's mistake becomes permanent |
| scan only on the side of the upload | during an outage nobody sees the newest input, so a standby, a stop and a warning would wait for the backlog |
| **store raw input, arrival times and one checkpoint, and scan from there** | a restart scans the backlog twice: before the recovered length is known, and after |

Files are uploaded in order, so at most one has bytes in the cluster that the index does not know of. A second scan need not even repeat the first one's
decisions: it starts at the last entry point that the cluster has passed. A lost lease takes the same path as a restart. The limit of 4,096 files per
spool, which stopped the input after 68 minutes with files of 1 s, now only pauses the scan.

Arrival times were needed for the names of a backlog's files. They are entries among the checksums, so they cost no further write, and they exist for
every key frame. A table of them in memory would have taken about 2 MB for a full spool.

## Event loops

A step function runs after each event and takes whatever action the state permits. Asking whether a deadline has passed arms the one timer if it has
not. An idle recorder ran no step in five simulated minutes, and 300 ran on one loop. Syncs go to an executor. Appends and reads stay on the loop, because they
normally touch only the page cache, so a disk that hangs delays the other feeds of that loop. An executor for all of a spool's I/O would end that, at the
price of two thread switches per read.

The old tests replaced the uploader with a map. One of them still passed with the lock removed that it was written for. They now run the real uploader
against simulated servers, with a crash or a failed write at each change of the spool. That found two defects in the new code, both for a socket:
a write that was interrupted inside a page counted as damage although the input still had the block, and a stop before the first read deleted the marker
of an unconsumed block. Both repeated a part of that block.

## Continuity

The boot id and the inode of the pipe replace 200 lines that examined content. An earlier entry rejected the inode because a named pipe keeps it
when its encoder restarts. That is no objection: the scanner then finds the new header exactly as it would without a restart.

Spools of 0.3.0 have no identity. Taking all of them as continued would mix two encoders in one file of every `ffmpeg | leasefs record` at the upgrade.
Taking none would cost the users of a named pipe a group of pictures. So only a named pipe continues.

## What is unparsed

The first plan was one rule for all modes. Three uses broke it:

- Without a spool, users compare the file with the input, and take the printed lengths for input offsets. That mode keeps one unchanged file, and fails
  aloud if the file will not play.
- An archive of clips must not be taken apart, but a camera's garbage before its header must be. The bytes cannot tell, so the path's extension and `--format` do.
- A standby for a text log must fence, and one that got only an encoder's status lines must not. A threshold of 64 KiB would have delayed slow logs
  and still passed a talkative encoder. The extension decides here too, and a path without one needs `--format raw`.

The scanner withholds up to a kilobyte that could begin a header. In a file of random data, a flush then acknowledged 26 of 30 bytes. Such bytes are now flushed anyway,
and repeated if a container does start in them.

A full spool used to release its key frame and start the next file between two key frames. The rest of that group is now unparsed, so the scanner never resumes there.

## A standby with a full spool

A claim that fails only against a live rival looked like the way to let it upload. But it succeeds against a rival whose lease has expired in a partition, and so
fences a recorder that would have returned. The standby drains into a feed of its own instead. The 45 s for which a drain had been rejected came from its own
earlier lease, which a claim in the mode `RESUME` revokes without taking the feed from anybody.

## A small disk

Only whole data files are deleted, so two of 4 MiB stalled a disk of 8 MiB. Their size now follows the free space: 24 Mbit/s ran on a simulated disk of 1 MiB with
less than 0.5 s of input waiting. A reserve file of 4 MiB covers a disk that another program fills. Continuing in memory would also survive a program that takes each
freed block, but gives up the guarantee against SIGKILL just when nobody watches.

## Memory and CPU

A recorder's heap grew with its input. The check before each flush read the whole range into a new array, which is too large for a young generation of 1 MiB. It now
reads into one direct buffer, and the JVM's options are unchanged. On four cores of a shared machine, one run each, from a regular file into a local cluster:

| Input | 0.3.0 | Now |
|---|---|---|
| 40 Mbit/s of MPEG-TS for 60 s: private memory | over 150 MiB | 59 MiB |
| 259 MB of MPEG-TS with a spool: peak resident memory, user CPU | 351 MB, 7.4 s | 91 MB, 9.8 s |
| the same without a spool | 105 MB, 4.1 s | 139 MB, 9.4 s |
| 400 MiB of random data without a spool: user CPU | 4.1 s | 22.9 s |
| 200 MiB of it, once the search for a container ends after 16 MiB | 2.9 s | 4.5 s |

Without a spool, the input now passes through the same checksums and the same scanner as with one. That cost is not yet profiled.
