# A disk at 95% refused flushes once its deletions became random

**Found by** `bench aging --deletes shifting`, with default settings: 12% of the flushes during two fills of a modelled disk of 240 GB.

**Cause.** Under one retention period, write-behind stopped, and the whole disk became log. If deletions then leave dead bytes in every
segment, compaction must move 20 bytes to free one. The policy took past expiries for proof of future ones.

**Fix.** A disk with more than 30% of live data always writes behind.

| Write-behind | Uniform: amplification, disk busy | Shifting: disk busy, refused |
|---|---|---|
| by the ages of deletions (before) | 1.07, 58% | up to 82%, 12% |
| while the log alone holds over 30% | 1.68 to 1.85, 64 to 72% | up to 75%, none |
| **while the disk holds over 30%** | **2.02, 68%** | **68%, none** |

The second rule missed the target of 70% busy, because each switch leaves half-dead segments.

**Cost.** Under one retention period every byte is written twice, and the flush p99 rises from 85 to 93 ms. No real hard disk was used.

**Open.** Write-behind needs 24 segments of free or dead space, because open replicas hold the journal's segments. A small disk lacks that
when it is nearly full, and without that rule [compaction moves the open replicas repeatedly](../write-behind.md).
`AgingBenchmarkTest.refusesNoFlushWhenDeletionsBecomeRandom` shows it on 10 GB, and is expected to fail. With 7.6 GB free, a disk of
40 GB refused flushes; with 10 GB free, disks of 20 and 40 GB refused none. A disk that an earlier release has
filled is all log until that data is deleted.

**Test.** `WriteBehindPolicyTest.writesBehindWhileLargeDiskGrowsOrLosesRandomReplicas`. The benchmark takes minutes: with
`--capacity 80000000000 --live 0.88 --fills 4` it had 11,781 refused flushes before, and has none now.
