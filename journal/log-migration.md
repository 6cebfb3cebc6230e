# Migrating the shared log

## The problem

One store replaces two. `file` disks open unchanged, but the default of three releases was the shared log, whose writer, compaction, defragmentation and write-behind were over 4,000 lines.
A disk must convert under live feeds, at 95% full, and through a crash at any step, while its replicas are still fenced, sealed and deleted.

## Moving the bytes

| Option | Result |
|---|---|
| copy whole replicas through `createCopy` | Rejected. A segment is free only when all its replicas have moved. If every replica has bytes in every segment, as on a small disk or with slow feeds, nothing is freed until the end. It also parses packets, so it cannot carry damage, holes or a lost index |
| the same, and punch holes | Rejected: a native call, and no gain for extents under a block |
| let retention empty the log | Rejected as the only means: held footage never expires, and the reader could never go |
| rename dedicated files in place | Not built. It needs a rename across directories and a second copy of the index while the footer replaces it, for the minority of disks without one retention period |
| **copy segment by segment, raw, to the replica's final positions** | Chosen. The extra space is one round, down to one segment. A read takes an extent from the copy if its segment's rank is below one number |

The raw copy works because a replica file is the log's virtual file plus a footer, and released logs have only packets of version 1, whose bytes do not depend on the store.
A sealed replica's index was written after its packets, so the round that reaches the index completes the replica, and no index needs a second home.

The newest segments first would skip what retention deletes anyway. It would also write each file from its end, and the replay needs exactly those segments, so the order is oldest first.

## State without a writer

| Option | Result |
|---|---|
| keep the log's writer for fences, seals and deletions | Rejected: with checkpoints and the spare segment, that is most of the writer |
| a new record file | Rejected: torn tails, a second copy against damage, and its own compaction after 375,000 deletions |
| move open replicas at the start | Rejected: 2,000 open replicas are up to 64 GB, and a full disk has no room |
| **empty marker files** | Chosen. A name is atomic and needs no data block. One watermark covers all migrated replicas: below it, a replica exists only while its pending file does |

## No rollback of a `log` disk

Release 0.3.0 prefers `log/` if both directories exist, so it would silently miss every new replica, like a rolled-back disk. The first start therefore renames the checkpoints, which needs no space, and 0.3.0 refuses the disk.
Starting the migration only at the finalization would not have helped: new replicas need a writer from the first start. A fully migrated disk could have been left open to 0.3.0, but only
without the journal, at a sync per flush until the finalization. The flush wait won.

## Wrong guesses, found while writing the tests

- Lost extents first had a rank after all segments. A sealed replica with one then outlived the segment with its index.
- A pending file of an interrupted round first counted as garbage. A deletion that was retried could then remove the file of the next round.
- A replica file cannot say that its invalid bytes were synced. Installing such an open replica would turn a recovery's wait into a short close, so it waits for its seal or deletion.
- The fuzzer's 4.6 GB of garbage came from a scan of an extent whose length was checked against the checkpoint's size of its segment. The reader now checks the file.

## Measurements

The disk of `bench aging` (6.7 ms per operation, three per sync, 157 MB/s, no page cache), in simulated time, with 24 interleaved replicas of 60 MB and one seed. The load is 11 MB/s of feeds
with the journal on the same disk, and 20 MB/s of reads.

| Extents | Idle | Under load | Flush p50 / p99 / worst in ms, during | and after |
|---|---|---|---|---|
| 1 MB | 20.1 MB/s | 10.7 MB/s | 44 / 110 / 139 | 32 / 82 / 135 |
| 37.5 KB | 3.3 MB/s | 1.7 MB/s | 35 / 100 / 139 | 31 / 91 / 124 |

The copy reads by replica, so small extents cost a seek each. A sweep in address order would need a buffer per replica, or the page cache, to write long pieces; it was not built. Such disks are those that 0.3.0 could not defragment,
and retention empties them about as fast.

With real processes, 0.3.0 filled three file systems of 600 MB in memory to 91 to 94%, with twelve files at a time, deletions, dedicated files and twelve open files. All servers were killed five times during the migration.
Every acknowledged byte of 101 files was read back, and the used space never rose above its start.
