# The throughput of bulk writes

## Problem and roofline

One stream wrote 313 MB/s and sixteen wrote 510, on a device that takes 2.1 to 2.4 GB/s, or 700 to 800 MB/s for three
replicas. Q and L are defined in [figures-of-the-first-release.md](figures-of-the-first-release.md).

One stream had 8 MiB in flight, and sent nothing while a full chunk drained. Sending, the three device writes and the
acknowledgement were therefore serial: 24 ms per chunk, of which the device needs 12. The earlier trial with 64 MiB chunks
had seemed to refute this, but it kept the 8 MiB window, which has the same effect.

## Options

MB/s for one stream, in single runs of 6 to 10 s. L was busy, and its runs differ by 30%.

| Change | L | Q |
|---|---|---|
| none | 252, 374 | 363 |
| huge pages for direct writes | 318, 358, 413 | 323 |
| and sending into the next chunk while the full one drains, with a window that includes the packet headers | 573 | |
| and a stream buffer of 24 MiB instead of 16 | | 525 |
| and one of 32 MiB (kept) | 691 | 582 |

- The buffer matters because a stream without flushes creates only the chunks that its buffered bytes will fill. With
  32 MiB, two chunks are in flight and two are being created.
- A flush point is never sent ahead. Readers and recovery take one as proof that all earlier chunks are complete.
- If the full chunk fails, its packets must go to a chunk after the successor, which is sealed empty. A recording cannot
  afford to lose two reserves at once, so only streams that have never flushed send ahead.
- **A larger window per pipeline** was rejected on paper. On a hard disk every further 8 MiB delays the flushes of other
  streams by 53 ms, and gains nothing. So a stream with 64 MiB chunks on fast disks gains only at its boundaries.

## Long runs are slower: deletions

Over 60 s, one stream on Q wrote 416 MB/s and sixteen wrote 481, against 582 and about 700 in short runs. The guess was
that deletions lag and fill the device's cache. They do not: the cluster held a level 7 GB, and the device wrote a level
1.44 GB/s. But the file system is mounted with `discard`, and deleting takes device time, which a short run mostly leaves
until after its end. fio that deletes every 256 MiB reaches 1,676 MB/s, against 2,445 without deletions.

**Recycling segments** would avoid the discards, and the inode write of each sync. On L a C program overwrote at 2.6 to
4.2 GB/s where it appended at 1.5 to 3.3. It was not built. Reads are coherent with direct writes because those only extend
a file, and `sendfile` relies on bytes never changing; a stale page would mark a good replica as damaged. Hard disks have
no discards.

## The limit over 60 s

The target was first taken from the 2.2 GB/s of a short run. No program appends that fast here for 60 s. With six writers
of synced 4 MiB blocks on L:

| The writers | MB/s | 80% of a third |
|---|---|---|
| append, for the first 21 to 28 GB | 2,200 | 590 |
| append for 60 s; computed from that and 200 to 700 MB/s afterwards | 520 to 1,020 | 140 to 270 |
| append and delete for 60 s, as the benchmark does (fio, now in `measure-disk`) | 1,692 | 451 |
| the same in a C program that keeps 6 GiB, for 8 and 20 s | 1,323, 1,556 | 353, 415 |
| the same with `fallocate` / with 1 MiB blocks, directly after the 1,323 | 1,318 / 1,029 | |
| overwrite 6 GiB, which fits in the host's cache, for 3 s | 2,880 | 768 |

The limit drifts, so each LeaseFS run is compared with the deleting run next to it:

| Streams | Seconds | MB/s | Limit | Share of a third | Device busy | Conditions |
|---|---|---|---|---|---|---|
| 16 | 60 | 533 | 1,692 | 95% | 99% | |
| 16 | 20 | 419 | 1,323 | 95% | 98% | |
| 1 | 102 | 430 | 1,556 | 83% | 95% | 20 s of warm-up; deferred seals half of the time |
| 1 | 20 | 345 | 1,323 | 78% | 88% | 4 s of warm-up |
| 1 | 60 | 148 | 1,025 | 43% | 85% | the host stole a third of the CPU time just before it |

The device is busy nearly all the time, so only less device work per byte could gain much. No product change came of this:

- **Deferred seals.** One stream of 8 MiB chunks costs about 3.5 syncs per replica. Letting indexes, seals and deletions wait up
  to 50 ms for a batch with packets saved a tenth of them. Switched every 10 s within one run, the device wrote
  1,217, 1,341, 1,265, 1,280 and 1,415 MB/s with it, and 1,188, 1,185, 1,563, 1,216 and 1,356 without. The means are equal.
- **Recycling** was rejected again, for a second reason. A torn batch can keep its table and lose its payload. In a new
  file that payload reads as zeros, but in a recycled one as old packets with valid checksums, perhaps of the same file.

In the last run the device also read 60 MB/s, and wrote 13% more than three replicas. Deletions were 7 s apart, so
compaction probably ran between them and moved replicas that were about to be deleted. That was not confirmed. The other
runs read at most 2 MB/s.

## Would retention raise the number of feeds?

The device slows down after the same amount whatever the rate: on L after 25 GB at 1.8 GB/s, and after 24 GB at 0.94 GB/s.
Six writers then offered the 900 MB/s of 9,000 feeds, and deleted their oldest 240 MiB files.

| Kept | MB/s, per 3 s |
|---|---|
| 9 GB, or 10 s | 750 to 990 for all of 60 s, without falling behind |
| 30 GB, or 33 s | 900 for 24 s, then between 270 and 1,130 |

So deleting helps only if bytes die in the host's cache, before they reach the device behind it. A benchmark with 10 s of
retention could show 9,000 feeds, but says nothing about weeks of retention, so it was not added. Recycling would not help
either: overwriting 30 GiB is as slow as appending it ([roll-over.md](roll-over.md#the-disk)). The sustained rate is the
roofline for feeds.
