# Random deletions on a full disk: write-behind

## Problem

With the [lazy journal](full-disks.md), random deletions at 95% live kept the disk 77% busy, against a target of 70%. A disk that
filled without deletions and then lost random replicas refused 17% of its flushes for one fill. An empty disk is 56% busy.

A move is a read and a write. Moving every byte costs 28 points, of which the read costs 16, because it takes a seek per flush.

The figures are from `bench aging` at 95% live: simulated time, a modelled hard disk of 240 GB, seed 1. **No real hard disk was used.**

## Punching holes: measured and rejected

Punching the extents of a deleted replica copies nothing. The model cannot judge what that does to the file system, so a throwaway
script replayed the 11 feeds and the random deletions on real file systems in loop devices, at 94% live. It counted the physical
fragments of each new file with `FIEMAP`. The feeds make 11 flushes per second.

| Layout | File system | New fragments per second, after 3, 6 and 12 fills |
|---|---|---|
| punch only | ext4 | 17, 23, 30 |
| punch only | XFS | 11, 17, 20 |
| punch, and move segments under 30% live | ext4 | 18, 38, 56 |
| the same | XFS | 10, 21, 27 |
| write-behind at 92% used, dedicated files | ext4 | 5.3, 5.4, 5.4 |
| the same | XFS | 4.4, 4.8, 5.0 |

These runs allocate 60 GB with `fallocate`. With direct writes on 4 GB at an eighth of the sizes, punching on ext4 gave 14, 35 and,
after 8 fills, 45. Holes split flushes, whose pieces become smaller holes, and the count was still rising at the end of every run.
At 30 fragments per second, the extra seeks of the writes alone take 13% of the disk's time, before the 9 punches per second and the
reads. A dedicated file keeps one fragment per write of 2 MiB. Its journal had 10 per second on ext4, one per flush, and 4 on XFS.

Reusing the holes within the store's own segments would split flushes in the same way, and was not built.

## Write-behind

The bytes of a flush are in memory when the log writes them. Writing them from there to the replica's dedicated file, 2 MiB at a time,
costs 12 points instead of 28. The log is then only a journal. The file is not synced and not referred to before the seal, so a
crash leaves an orphan and needs no new recovery path.

That is still 12 points more than one retention period needs, so the store decides from the deletions.

| Policy | Uniform | Mixed | Random | Sudden: refused flushes |
|---|---|---|---|---|
| never (before) | 58% | 64% | 77% | 17% |
| always (`compaction=eager`) | 68% | | | |
| credit from compacted segments over half live | 56 to 59% | 64% | 76 to 79% | 8% |
| credit from moved bytes, minus bytes deleted in the log | 64 to 72% | 66 to 72% | 70 to 74% | 7% |
| ages of deletions; growth above 50% | 56 to 59% | 64% | 68% | 6% |
| and compaction starts early under random deletions | | | 68% | 5% |
| ages of deletions; growth above 33% | | | | 0.3% |
| both | 56 to 59% | 64% | 68% | 0 to 0.07% |
| growth above 30% | 56 to 59% | | | 0 to 0.01% |
| **and rounds that do not count the reserve (the default)** | **56 to 59%** | **65%** | **68%** | **0, on four seeds** |

- Both feedback policies failed. Moving whole replicas empties their other segments, so compaction rarely sees a dense one. And each
  end of write-behind leaves half-dead segments, whose compaction started it again, for ever, even under one retention period.
- The age of a deleted replica does not depend on the layout. A retention period deletes at one age, and a random order does not.
  It needs no hint from the leader.
- A second write that started together with the log's write raised the flush p50 from 32 to 39 ms and the p99 from 93 to 102. It now follows it.
- While write-behind was on, compaction still emptied segments of 70% live without need. During the first fill under random deletions
  the disk was then 82% busy. With a limit of 15% it is 72%, and 70% together with the lower growth limit.
- The share of expiries first had the window of the sums. Its own window of 0.5% ended the refusals of `shifting` at 80% live, which were 0.8%.
- On a disk of 20 GiB at 85% live, the segments that open replicas hold exceeded the free space, and the amplification rose to 2.4.
  Write-behind now needs 24 segments of slack.

## Result

| Deletions | Write amplification | Disk busy | Flush p50 / p99, ms | Refused |
|---|---|---|---|---|
| empty disk | 1.02 | 56% | 30 / 85 | 0 |
| first fill, above 30% | 2.0 | 68% | 33 / 94 | 0 |
| uniform | 1.07 | 58% | 31 / 85 | 0 |
| mixed | 1.30 | 65% | 32 / 88 | 0 |
| random | 2.02 | 68% | 33 / 93 | 0 |
| sudden, the fill after the first deletion | 2.30 | **76%** | 36 / 95 | 0 |
| sudden, later | 2.03 | 68% | 33 / 94 | 0 |
| shifting at 80% live, the fill of the change | 2.07 | **76%** | 34 / 93 | 0 |
| shifting at 85% and 95% live, with a growth limit of 33% | up to 2.8 | **up to 82%** | 37 / 97 | **4% of one fill, and 12% of two** |
| shifting at 95% live, `compaction=eager` | 2.03 | 68% | 33 / 94 | 0 |

The margin under `sudden` is thin, as the last rows of the policies show. On this small disk the segments that open replicas hold take
over 1% of the capacity; on 24 TB they take a hundredth of that. With `--scrub` and random deletions the scrubber keeps its 13.2 MB/s, finds no
damage, and the disk is 80% busy; it was 91%.

The price is the first fill, which writes two thirds of the disk twice although a retention period may follow.

**With this policy `shifting` refused flushes,** which [a later change](bugs/random-deletions-refused-flushes.md) ended. After one retention period the whole disk is log. If all deletions then become random, compaction
needs about a sixth of the disk as slack to empty that log. Keeping two thirds of every disk in dedicated files would prevent it, for about 8 points
under one retention period, for ever. That is the usual case, so the default does not pay it, and `compaction=eager` does. Punching holes only
while flushes would be refused is the remaining option, and was not built.
