# A journal in front of the replica files

## The problem

A flush waited for a sync on three hard disks. At 3.6 feeds per disk its median was within 9 ms of an ideal queue, so tuning could not help, and a disk held about 4 feeds at a
p99 of 100 ms, where its bandwidth allows over 30. Above 30% full the shared log already wrote every byte twice, and needed four data movers to give space back.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| one ring per server, or per disk | per disk, also on the SSD | a shared ring has larger batches, but a hung disk then retains it. Its records must be dropped, which loses flushes in a mere outage, or copied forward, which is compaction again |
| segments or a ring | one file, addressed modulo its size | recycled segments keep less in the page cache, but a replay must find their order, and a damaged first block hides a whole one |
| where the trim address is | on the data disk, with the last synced address | in the journal, a rollback would take its own evidence along |
| which replicas a lost journal damages | those whose name has its id. The id goes once the file is complete | a loss counter in the state marks complete replicas too, and cannot be undone when the device returns |
| where the backlog is | in the journal, as extents | in memory it is 8 GB for twelve disks. Unsynced writes to the replica's file leave the timing to the kernel, put the hard disk under every follower, and lose bytes at a failed sync |
| a replay | overlays the extents on the files | writing them first is simpler, but fails on a full disk and delays the start |
| a checksum of the payload | none: a packet's tag binds it to its replica and position | a damaged batch would hide up to 4 MiB of intact packets. Version 1 has no tag, so its first write bypasses the journal |
| preallocation | the first pass appends | zeros for every local test cluster. The first pass lasts minutes, once |
| a reserved replica | repeats its record on each pass | its file costs the disk two syncs |

## What failed

- The first batch had one table. The shared log's tests showed that one flipped bit then hides a flush without a sign, so each batch now ends with a copy.
- An absent journal first counted as lost. The simulator rolled back one member and took the others' SSDs offline. The next rule took an existing directory for a mounted device, but an
  unmounted one leaves an empty mount point, and a test of real processes closed 12 of 16 files short. A marker now decides, and no timeout.
- The store created its state file in the empty mount point of a removed data disk, which then no longer looked blank.
- Destaging shared the background queue with bulk writes, and stalled behind uploads. It now gets four fifths of the time. Alone, with the next change, that gave 47 MB/s and a median flush of 3.9 s at 28 feeds.
- "Has never flushed" took the first flush of a fast feed for bulk, because a writer defers all but the last message. A file of 8 MiB paid six syncs. The first 16 MiB are now journaled.
- With one step in flight the disk served another slice between any two, and idled during the hand-over. A queued second step, directory syncs in destaging's slices, and 6 GiB of journal instead of 3 gave 79 to 93 MB/s.
  The same run had a correction of the model, which had added the time of the real write to the modelled one. These four were not measured apart.

## Results

Three alternating runs of the shared log (`compaction=eager`) and this store, on 32 virtual cores with three or four clusters at once. Disks are modelled and start empty, with TLS, 12 MiB/s of reads per
server, and 25 s of measurement. The model now charges a seek per direct write of a replica's file, in both stores. The generators stalled for up to 22 ms. Flush waits in ms.

| Journal | Feeds per disk | p50 | p99 | Worst | Read p99 |
|---|---|---|---|---|---|
| shared log | 3.6 | 42, 41, 41 | 100, 99, 95 | 112, 104, 108 | 286, 287, 204 |
| on the disk | 3.6 | 45, 46, 46 | 104, 107, 103 | 116, 119, 150 | 251, 314, 352 |
| on the disk; one seek per overwrite, cached reads of the journal | 8 | 35, 39, 37 | 86, 85, 80 | 124, 108, 153 | 477, 399, 307 |
| on a SATA SSD | 3.6 | 12, 10, 8 | 28, 27, 17 | 45, 34, 41 | 81, 98, 85 |
| on a SATA SSD, 6 GiB, three servers | 28 | 7, 7, 7 | 25, 36, 22 | 67, 99, 74 | 318, 380, 317 |

- A run of 70 s at 28 feeds destaged 2.97 of 3 bytes per byte recorded, with the disk over 94% busy and a p99 of 56 to 67 ms. No run wrote several times the journal's size, and none had a scrubber at its full rate.
- The model charges destaging's reads to the SSD, 16 ms per step. That is the likely cause of the missed 6 and 20 ms at 3.6 feeds, beside the stalls. It was not isolated.
- Without cached reads of the journal, 8 feeds with one seek per overwrite collapse to a median of 3.8 s: once destaging is 64 MiB behind, every flush costs it a seek.
- **Tiny files got slower** on modelled disks without an SSD: 393 to 405 creations per second instead of 610 to 691, and 188 to 190 reads instead of 404 to 408. Each seal syncs a file, and a cold read
  needs its footer first. One sync for many seals would help the first.
- **A start with 375,000 replicas** needs 26 s of modelled disk time instead of 2 to 3, mostly for the listing. An inventory file with a listing in the background was not built.
- 1,000 slow feeds per disk were run on both stores, but neither finished reading its files back in time, so there is no figure. Twelve disks on one server were not measured.
- **Write amplification** in `AgingBenchmarkTest` is 1.60, 1.59 and 1.60 for uniform, mixed and random deletions at 88% live, and 1.61 on the empty disk. So the shared log's limits of 1.15 and 1.5 for the first two
  cannot hold with the journal on the same disk. The test allows 1.7, and 5% above the empty disk.

[The inventory](inventory.md) and [later work](disks-without-an-ssd.md) continue these points.

## Idle streams of a failed journal

A failed journal only marked its replicas, and a stream noticed that at its next append. So an idle writer kept reserves that took no packet, and
its file stayed unreadable, because nothing sealed the chunk of a head that was no longer continuous. Each heartbeat now ends the streams of failed replicas.
