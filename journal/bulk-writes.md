# The throughput of bulk writes

## Problem and roofline

One stream wrote 313 MB/s and sixteen wrote 510, on a device that takes 2.1 to 2.4 GB/s, or 700 to 800 MB/s for three
replicas. Q and L are defined in `docs/performance.md`.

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
