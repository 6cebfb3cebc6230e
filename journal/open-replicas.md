# Thousands of open replicas on one disk

Every disk here is modelled: 6.7 ms per seek, three seeks per sync, 157 MB/s. **No real hard disk was used.** Runs of processes shared a machine whose load was two to six times its cores.

## The start

A start read every open replica, and the retained journal too. With 1,000 replicas that is up to 32 GB and 8 GiB.

| Option | Verdict |
|---|---|
| a stored index per open replica | Still two seeks to open each file and three to sync it: 33 s for 1,000 |
| omit unverified replicas from the report | They pass for absent, so the leader copies them, and counts chunks as missing after a power cut |
| report them as damaged | A leader takes damage for evidence of packets, and may log a lost chunk for an empty replica |
| end the report only after the verification | The leader's view would be incomplete for minutes |
| **report the header with `is_unverified`** | Chosen. Without the flag it equals the report of a creation, which leaders of 0.4.0 already take as a lower bound |

- A seal of an unverified replica is dropped, and a fence or a delete waits at most 3 s. A running command delays the next leader's term, and a power cut brings a fence for every replica.
- Destaging does not wait for the verification, or the journal would fill meanwhile. It copies invalid packets as they are, and the verification finds them in the file.
- Several replicas of one chunk are verified before the server reports, because their lengths choose the primary.
- A delete by pipeline id now keeps a replica with packets. A leader may have decided on the unverified report.

The replay was then the rest: a table per 1.2 MB makes seeking no faster than reading. Replaying in the background would hide which replicas exist. A file of tables
would need its own sync, deletion and proof that it matches the ring. A summary is instead a record in the ring, so it is rolled back with it. The replay of 0.4.0 read two
such journals without a loss, and found the summaries as a replica without a header, which its load ignores.

The old replay had also filled the page cache. Without that, each flush would cost a seek after a reboot, 38 minutes for 340,000. So the journal is prefetched in the background.

| Open replicas at the crash, no SSD, cold cache | Load | Read | Verified beside 11 MB/s of new feeds | Their worst flush |
|---|---|---|---|---|
| 100 of 128 KiB/s, after 150 s | 1.1 s | 97 MB | within 2 minutes | 103 ms |
| 1,000 of 24 KiB/s, after 600 s | 1.3 to 2.3 s | 41 to 155 MB | within 10 minutes | 186 ms |

`bench restart`, with 375,000 sealed replicas and 11 open ones, fell from 3.2 to 6.3 s to 1.1 to 1.4. It now shows 84 to 95 bytes of heap per replica instead of 73, which was not traced.

## Slow feeds

**The limit.** A ring frees its oldest record only after every replica has been synced once. N replicas take N syncs of 20 ms, in the 76% of the disk that 20 MB/s of reads leave, less the
transfer. For 1,050 that is 31 s at 12 KiB/s and 34 s at 20 KiB/s, or 400 and 740 MB of journal. Admission keeps a margin of a quarter, and 940 MB of 1 GiB are usable.

`bench density --admission`, on top of the admission by destaging time:

| Cause | Change | Gain |
|---|---|---|
| With steps of one size, the estimates of a byte's and a sync's time drifted to 120 ms per MB and 1 ms. Syncs began too early, and feeds were slowed | Only long steps measure the rate | 1,050 × 12 KiB/s on 1 GiB: the first feed is slowed after about 50 s, not 15 |
| An uncached write before a sync is a fourth seek | Below 2 MiB it is buffered | the same: never; the journal stays at 55% |
| Without an SSD, back-to-back syncs took 64 to 75% of the disk, and destaging got 22% | Over 32 streams, a pause of up to 50 ms while destaging is behind | 1,000 × 24 KiB/s: the worst wait falls from 320 s to 0.4, with the two changes above |

| Feeds | Journal | Flush p50 / p99 / worst in ms | Disk: flushes, destaging | Journal used |
|---|---|---|---|---|
| 1,050 × 12 KiB/s | SSD, 1 GiB | 6 / 12 / 14 | 0, 62% | 55% |
| 1,050 × 20 KiB/s | SSD, 2 GiB | 6 / 13 / 15 | 0, 59% | 54% |
| the same | SSD, 1 GiB | **a third to half are slowed**; the oldest quarter's worst is 19 | 0, 75% | 89% |
| 2,000 × 20 KiB/s | SSD, 1 GiB | **three quarters are slowed**; the oldest quarter's worst is **1,295** | 0, 75% | 90% |
| 1,000 × 24 KiB/s | on the disk | 73 / 110 to 134 / 388 | 48%, 31% | 51% |
| 1,000 × 48 KiB/s | on the disk | **half are slowed**; the oldest quarter's worst is 384 | 40%, 37% | 90% |

The pause first reached its maximum at 128 MiB of waiting steps. That raised the p99 of 300 × 37 KiB/s from 81 to 135 ms for no gain. At an eighth of the journal it is 81 to 90, but 1,000 × 8 KiB/s
still has up to 106 instead of 79.

**Processes.** 1,400 feeds of 12 KiB/s on four servers with SSD journals, one run each. One server with about 4,200 open replicas was killed after 70 to 90 s, and was back within 7 s. Worst flush:

| | Journal | Before the kill | After it |
|---|---|---|---|
| the new start, with the old admission | 4 GiB | 15 s | 28 s |
| all changes | 4 GiB | 0.3 s | 0.3 s |
| all changes | 1 GiB | 0.4 s | **26 s** |

The first 10 s, in which the JVMs were cold, are omitted: 0.7 to 4.3 s. In the last row each remaining server had 2,450 replicas to sync, which exceeds the limit. It has less than half of the manual's size.

## What stands in the way

- **Three seeks per replica, where one would do.** Files that are written back together share one commit on ext4, as [the seals](disks-without-an-ssd.md#tiny-files) showed. Both models charge every sync alike, so the gain could not be measured.
- **A slowed feed still costs its sync,** so an overloaded disk carries about 13 MB/s, and not the 19 of the limit.
- **Reads beside a fault, without an SSD.** On six servers they were again 6 to 11 s behind under a slow or hung disk. One modelled disk with a fifth more load was only 81% busy, with a p99 of 194 ms.
  So the mean load does not explain it. Hot files that lose a replica might, which was not traced.
