# Chunk stores: one file per replica, or one shared log per disk

## Problem and design

With a file per replica, 9,000 feeds on six servers need 27,000 syncs per second, and the test disk did 6,000 to 11,000.
On a hard disk each sync is several seeks. A shared log makes any number of flushes one write and one sync, but it must
give space back, and it scatters a replica.

- **A journal in front of the files** was ruled out by an earlier microbenchmark: it writes every byte twice (0.8 against
  1.9 GB/s).
- **Punching holes** would free space at once and copy nothing. It needs a native call, frees nothing for flushes under
  8 KiB, and fragments the file system's extents. Not built.
- **Moving whole replicas** out of a sparse segment needs no index rewrite, but with thousands of replicas per segment
  nothing is freed until nearly all live data has moved, which a full disk cannot do. Not built.
- **Moving only the extents in the sparse segments** was chosen. Its temporary space is bounded. Only released bytes count
  as dead, not padding; otherwise the output of a compaction of tiny files would qualify for the next one, forever.
- The log presents a replica as one virtual file, so both stores share the packet parser, the index and the replica states.
- A seal and a move take two batches. In one, a power loss could keep the record and tear the bytes that it refers to, on
  all three servers at once.
- The first version could not fence on a completely full disk, which the shared test suite showed. Hence the spare segment.

## Decision

The log is the default. The flush wait matters most, and on the reference deployment its p99 is a third of the file store's,
and a twentieth or less during repair. It lost on cold reads of small flushes, on random deletions and on restart time,
so the file store stays as an option. [Defragmentation and a sequential scan](defragmentation.md) have since reversed
the first and the last. [Dedicated files](full-disks.md) have replaced the moving of extents for most sealed replicas.
The measurements below precede both.

## Measurements on disks capped to hard-disk figures

### Method

Six clusters ran at once on separate virtual machines (AMD EPYC), three per store, so each cell has three results from
different machines. The runs are concurrent, not alternating; the stores swapped machines between the two halves
(`dbe6cd3` for reads and deletes, `5882ad9` for repair and restart). Default settings, except a dead server timeout of 10 s.

- A cluster has six chunk servers with 2 cores, 8 GiB and one virtual disk each. One uncapped 6-core machine runs the
  single metadata server and all clients.
- The hypervisor caps each disk at 150 operations and 150 MiB per second. **No real hard disk was used.** The cap
  counts requests and knows no seek distance: a sequential request costs as much as a random one, and a request may be
  several MiB. With `dd`, a synced append took 20 ms (three operations) at 4 KiB, with or without `O_DIRECT`, and at
  1 MiB took 20 ms buffered and 25 ms direct. A 4 KiB read took 6.7 ms.
- The file system is ext4 without a journal, mounted with `discard`, and read-ahead is 128 KiB. A journal would let the
  file store's concurrent syncs share commits, and would add writes to both stores; that was not measured.
- Once a second, `posix_fadvise` evicts the data files from the page cache.
- Traffic between the machines is tunnelled, with a round trip of about 2 ms. The client machine receives about
  250 MB/s at most. Processor speed differs between machines by up to a factor of two.
- Flush waits are from `bench feeds --feeds 22 --flush-size 1MiB --no-prefill`, which gives each server 11 active
  replicas. Reads are from a throwaway program on the public client, which compares every byte. All bytes were right.
- The stored data is 88 files of 64 MiB, written 22 at a time in 1 MiB flushes with the cap lifted: 2.75 GiB per server.

### Recording, reading and repair

The reads are 1 MiB at uniformly random offsets, open loop, 120 MB/s in all (20 MB/s per server). Repair follows the
SIGKILL of one server, which held 55 to 61 replicas. Times are in ms.

| Load | Store | Flush p50 | Flush p99 | Worst flush | Read MB/s | Read p99 |
|---|---|---|---|---|---|---|
| feeds only, 25 s | log | 40, 47, 49 | 119, 132, 147 | 172, 209, 179 | | |
| | file | 142, 108, 173 | 475, 426, 525 | 625, 497, 634 | | |
| feeds and reads, 41 s | log | 41, 40, 71 | 124, 136, 185 | 240, 244, 315 | 120 | 57, 164, 155 |
| | file | 138, 169, 168 | 393, 606, 482 | 775, 968, 644 | 120 | 90, 84, 138 |
| and repair, 84 s | log | 93, 95, 110 | 220, 233, 244 | 550, 310, 436 | 120 | 64, 53, 98 |
| | file | 1145, 1000, 2800 | 5911, 4653, 11461 | 6525, 5751, 12452 | 120 | 55, 105, 48 |

Repair took 40, 43 and 45 s with the log, and 92 s or a little less with files (polled every 3 s). With files the
feeds fell further behind for as long as it lasted, so the worst wait would grow with the size of the lost server.
With the log the wait stayed level. Neither store meets a p99 of 100 ms on this disk: a flush waits for the batch in
progress and then for its own, on the slowest of three disks.

An earlier run of feeds and reads, on the other machines, gave a flush p50 of 66, 71, 80 and a p99 of 188, 180, 260 for
the log, and 198, 242, 173 and 513, 1109, 611 for files. Its read figures (112 to 114 MB/s, p99 1.5 to 2.2 s for both
stores) are not comparable, because its last seconds overlapped the benchmark's own read-back.

### Cold reads

Closed loop, 8 to 10 s each, in MB/s for the whole cluster. The second data set is 128 files of 16 MiB, written in
turn in 32 KiB flushes, so that 64 replicas interleave on each disk.

| Written as | Read | Log | File |
|---|---|---|---|
| 1 MiB flushes | sequential, 1 reader | 90, 62, 105 | 84, 85, 79 |
| | sequential, 24 readers | 218, 246, 194 | 247, 208, 240 |
| | random 1 MiB, 24 readers | 261, 253, 242 | 256, 238, 272 |
| | random 64 KiB, 24 readers | 42, 45, 44 | 51, 42, 52 |
| 32 KiB flushes | sequential, 1 reader | **4.3, 4.1, 4.4** | 86, 80, 59 |
| | sequential, 24 readers | **6.4, 7.3, 6.6** | 263, 202, 211 |
| | random 1 MiB, 24 readers | **17, 15, 16** | 277, 235, 270 |
| | random 64 KiB, 24 readers | **15, 10, 10** | 49, 50, 47 |

- Figures above 190 MB/s are the limit of the client's network. The disks then did 25 to 120 operations per second.
- The log pays one disk operation per flush when it reads, which gives 150 x 36 KB = 5.4 MB/s per disk. This is its
  main cost. For a feed that flushes once a second it is one operation per second of footage, whatever the bit rate, so
  playback in real time is cheap, while an export, a scrub or a repair of a slow feed is 20 times slower per byte.
- Six saturated disks read about 30 MB/s, but the readers got 7 to 17. Read-ahead that was unused when the run ended and
  hedged reads are the likely causes; they were not separated. A sequential 1 MiB read waited up to 18 s.
- The file store is probably flattered: its small files were written within 27 s, and ext4 kept them contiguous. Files that grow
  for half an hour on a full disk may fragment too.

### Retention

The feeds run for 80 s, and the files are deleted within one second, 10 s into the run. Bytes are summed over the six disks.

| Deleted | Store | Space is back after | Rewritten | Flush p50 | Flush p99 | Worst flush |
|---|---|---|---|---|---|---|
| oldest half, 8448 MiB | log | about 90% 4 s, all 10 to 20 s | 500 to 760 MiB | 56, 55, 47 | 215, 208, 206 | 643, 579, 355 |
| | file | about 45% 4 s, all 10 to 20 s | 0 | 184, 189, 527 | 1226, 1838, 3451 | 1496, 2179, 4178 |
| a random half of the rest, 4224 MiB | log | 28 to 97 s per server | 5300 to 5500 MiB | 90, 88, 96 | 222, 214, 248 | 386, 560, 369 |
| | file | 4 to 6 s | 0 | 174, 219, 179 | 1034, 1025, 900 | 1229, 1212, 1116 |

After the random deletion the log first grew, by 2.8 to 4.4 GiB at the samples, because a compaction round frees its
segments only when it has moved all their replicas. A round is limited to half of the free space. The file store's waits
rise when it deletes, possibly because of the `discard` option, which a hard disk would not have.

### Restart

From the start of the process until it listens, after SIGKILL, with a cold page cache and the JDK and the jars cached.

| Replicas on the disk | Log | File |
|---|---|---|
| 20,000 sealed, of 4 KiB | 9.5, 8.7, 10.0 s (1000 to 1200 reads) | 1.9, 2.0, 1.6 s (270 reads) |
| also about 500 open with 16 x 32 KiB, 11 with 32 x 1 MiB, and their reserves | 60, 57, 63 s (7300 to 8200 reads) | 31, 26, 25 s (3600 reads, 500 syncs) |

- The first row is the log's worst case: it replays 130 to 155 MiB of tiny batches since its last checkpoint. That cost is
  bounded by the checkpoint interval, whereas the file store's grows with the number of replicas.
- Both stores read every byte of every open replica before they listen, and the log does so with one operation per
  flush. By extrapolation, 500 half-full chunks of 32 KiB flushes would take the log an hour on this disk. Scanning open
  replicas after the server listens would remove that.
