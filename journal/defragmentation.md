# Defragmentation, and reading the log in address order

## Problem

The [shared log](chunk-stores.md) stores each flush as one extent, so every pass over a replica cost one seek per flush.
On a disk of 150 operations per second, a feed of 32 KiB flushes was read at 5 MB/s. Playback, repair, scrubbing,
compaction, the verification in a lease recovery and the scan at start-up all paid that.

## Options

| Option | Verdict |
|---|---|
| Read across the gaps of one replica | Not built. With 11 feeds of 8 Mbit/s on average, two flushes of a feed are 11 MB apart, and a seek costs 1 MB. |
| Keep small flushes in memory, and write them again as one run | Not built. It saves the reads, but needs 1 MiB per slow feed, and a second mechanism for what a restart or a full budget misses. |
| Segments of their own for the copies | Not built. It needs a second writer with its own syncs and accounting, to save dead bytes that are 2% of the log with the reference mix. |
| Verify open replicas after the server listens | Not built. Every fence, report and read would need a state "not verified yet", and the seeks would remain. |
| **Rewrite fragments in the background, and read many replicas in one sweep** | Chosen (`9100909`, `507afea`). |

The sweep merges the extent lists of many replicas by address, and joins extents up to 512 KiB apart into one read.
Start-up, compaction and defragmentation all use it. A shared read that fails is repeated extent by extent, so a bad
sector still costs only its owner.

The limit of 132 KiB covers feeds up to 1 Mbit/s. By arithmetic on the reference mix, those are 20% of the feeds and
1.7% of the bytes. Including 2 Mbit/s, which reads at 37 MB/s anyway, would rewrite 6% and leave as much dead space.

## Method

Three virtual machines of one core, capped and configured as in [chunk-stores.md](chunk-stores.md). **No real hard disk
was used.** A throwaway program drove one store directly, without a network, and compared every byte that it read. Old
and new code ran one after the other on each machine, with a cold page cache. A cell has one result per machine.

## Each change's gain

| Change | Measure | Before | After | File store |
|---|---|---|---|---|
| defragmentation | cold read of 64 interleaved replicas of 512 x 32 KiB, MB/s | 5.0, 5.0, 5.0 | 121, 135, 143 | 93, 92, 94 |
| replay reads 4 MiB at a time | load of 20,000 sealed replicas in tiny batches, s | 7.2, 7.1, 7.2 | 2.5, 1.7, 1.6 | |
| that, and the sweep at start-up | load of 500 open replicas of 16 x 32 KiB and 11 of 32 MiB, s | 42, 42, 44 | 4.6, 4.7, 4.5 | 20, 20, 20 |
| the sweep in compaction | reclaiming every other replica, 512 MiB of 32 KiB flushes, s | 55, 55, 55 | 11, 10, 11 | |
| | the same, 1 GiB of 1 MiB flushes, s | 18, 19, 19 | 18, 19, 18 | |

The disk's limits are 157 MB/s for the first row, and 4.0 s for the 606 MiB of the third. Defragmenting the first row's
1 GiB took 70 to 82 s on an idle disk. Open replicas were added last, and only a test counts their gain: one of 500 flushes
takes fewer than 120 reads. That bounds the seeks of a lease recovery near 1 s, where a full chunk needed 14 s.

## What it costs the flushes

Flush p99 in ms at one disk, open loop, 20 to 50 s each, with a backlog of fragments. A disk of the reference deployment gets two
fragments per second, so it has a backlog for a few percent of the time. "Unpaced" has no pauses and no rate limit.

| Disk | Feeds | Without | Paced (kept) | Unpaced |
|---|---|---|---|---|
| simulated | 11 x 1 MiB/s, and 20 reads of 1 MiB per second | 51, 56, 50 | 68, 66, 66 | 88, 85, 82 |
| simulated | 64 x 32 KiB/s | 44, 44, 45 | 53, 52, 52 | |
| capped | 11 x 1 MiB/s, backlog of 2 replicas | 9, 15, 7 | 9, 8, 6 | |
| capped | 11 x 1 MiB/s, backlog of 64 replicas | 8, 11, 10 | **99, 79, 85** | |
| capped | 40 x 1 MiB/s | 194, 299, 218 | 176, 196, 187 | |
| capped | 2,000 x 32 KiB/s, near its limit | 528, 366, 461 | 465, 348, 534 | 615, 586, 792 |
| capped | 70 x 1 MiB/s, overloaded | 5163, 5185, 4969 | 5713, 5633, 5659 | 6396, 6513, 6265 |

The cap is a token bucket: below its rate an operation takes no time, and above it everything waits. That probably explains both
the 9 ms and the bold row, in which 32 runs become ready together. The simulated disk is one queue in the program, with
6.7 ms per operation, three operations per synced write and 157 MB/s. With 2,000 feeds the paced version does nothing, and
the unpaced one raised the median from 200 ms to between 410 and 570. The third row and the last two precede the third item below.

## What failed

- **Waiting for 10% of free space.** The first run did nothing, because its file system had 23 of 252 GB free. A disk of
  24 TB that retention keeps 92% full would never have been defragmented. 8 GiB now suffice.
- **Compaction beside defragmentation.** After the first group of 32 replicas the segments were half dead, and both moved
  the rest: 1,750 MiB written and 1,289 MiB kept for 1,032. With compaction postponed, both figures are 1,033.
- **Charging a step 7 ns per byte,** a hard disk's transfer time, gave 134, 120 and 127 ms in the bold row. Compaction
  was blamed first, wrongly. 20 ns, which includes seeks, gave the figures above, and lengthened the idle run from 70 to 82 s.

## Safety

Compaction and defragmentation may move the same replica at once. A move record names old addresses, so a late one
changes nothing. A sealed replica gets a whole new index, and a late one would point into deleted segments; a move is
therefore dropped if the index has changed since it began. Without that check `LogFragmentationTest` loses a replica.

The three machines lost power six times each, ten of those times while fragments were being moved, with 8 MiB segments and cached
writes, so that [unsynced batches were dropped](power-loss.md). Every byte of the open and sealed replicas was right each time.

## Limits

- A disk that always has more than 200 appends per second is never defragmented. With 64 slow feeds on the simulated disk, the
  pace was under half of what they write. Such a disk still reads them with a seek per flush.
- Start-up still read every byte of every open replica, until [their indexes went into the checkpoint](full-disks.md).
