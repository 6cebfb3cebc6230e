# Admission by the time that destaging needs

## The problem

After 70 s at three times the capacity, running feeds stalled for 22 to 46 s, and again after the load. A ring frees nothing until every replica with an old record is written and synced, so a full
journal stalls everyone for the time of its whole backlog. These causes were found by printing the journal's fill, its oldest replicas and the limits every few seconds.

| Cause | Change |
|---|---|
| Feeds got 80% of the rate of single steps. Bulk had a quota beside that, which its own syncs renewed, 16 at a time against 3 steps. Nothing compared the sum with what the disk drained | `SpaceForecast`. The quota and its syncs are deleted |
| Steps ran in order of arrival, and consecutive steps kept the oldest replica from being idle, and so from its sync | the oldest record goes first |
| A slice of a copy could outlast destaging's pause many times, and the next pause began anew | the scheduler carries the debt |
| Seals waited for over 10 s. Repair then counted none of the three replicas, and made an urgent copy, which a pause and a rate limit do not hold | a server reports that destaging is behind, and the leader then waits for up to 10 minutes |
| When the new feeds failed, their recoveries scanned the files on the journal's four read threads, past the scheduler and before destaging's reads. Each of their reserves cost a file and a sync | one such scan at a time; an empty replica repeats its header |
| The delay of the directory's sync held the trim for 500 ms, with an idle disk | no delay while space is short |

## The rule

The admitted feeds do not reach a retained record before destaging has released it. For each replica, in the order of its oldest record, the forecast divides the bytes that fit before that record by the
measured time to write and sync it and all older ones. As that ratio nears the feeds' rate, the replica is synced, then other writes wait, and then the newest feeds do.

## What each step gained

Worst wait of the running feeds, in single runs of the load of `SustainedOverloadTest` for 160 to 300 simulated seconds. Each row includes those above it.

| Step | Seconds |
|---|---|
| before | their streams failed after 60 |
| the forecast | 47 |
| oldest record first, and the scheduler's debt | 3 |
| a cost per byte and per sync; no copies for queued seals | 46, with 5 copies instead of 47 |
| the trim's time counts | 18 |
| steps of at most 250 ms | 0.004, but 60 after an unrelated change |
| no step for a replica that needs a sync; overdue bytes lower the capacity | 0.004 on three seeds |

With the steps measured, 4 of 16 further seeds still waited 0.07 to 4.9 s. After an excess, the admitted rate now follows 80% of the limit within seconds. Of 12 seeds, which include those four,
one then waited 1 s and the others at most 101 ms. The real runs "with a steady rate" below had an earlier form of this, which also acted before any excess.

Real processes at half the scale of the next table still waited 50 s with about the changes of this table, and 203 ms after these changes, which were not measured apart: short steps until the rate is known, a capacity that falls
only over minutes, one scan at a time, and repeated headers.

## What failed

- **One typical time per sync, bytes included.** After a few long syncs, 70 tiny replicas seemed to need minutes, and running feeds were held back in a journal that was 40% full.
- **A capacity that follows the latest steps.** Recoveries slowed the steps to a quarter for 20 s, and running feeds were held back although the journal had room.
- **Bulk limited by the forecast alone.** Beside slow feeds it filled half of the journal, and new streams then became feeds. Its unwritten bytes are again limited to an eighth.
- **Early repetition of headers.** A repeated header was due again at once, and the repetitions filled a small journal.
- **Admission that returns with each trim.** Feeds filled the write buffers and waited again, until the streams of running feeds failed.

## Results

Three real chunk servers on four cores per cluster, without TLS, with hard disks and SSDs that `hard-disk.c` models. Several clusters shared 32 virtual cores. The host withheld about 150 s of processor time
from the old run and from the last new one, which also ran beside 500 cameras, and 1 s from the others.

20 feeds of 512 KiB/s on disks of 25 MB/s with journals of 2 GiB, and 100 more for 100 s:

| | Worst wait of the 20, ms | Copies |
|---|---|---|
| before, three earlier runs | 22,000 to 46,000 | 58 to 92 |
| the forecast, two runs | 356, 227 | 12, 9 |
| with a steady rate, one disturbed run | 785 | |

Every flushed byte was read back. **250 ms is missed** in two of three runs. The worst waits fall at the start of the load and when the new feeds fail, and were not traced.

28 feeds of 8 Mbit/s per disk, which are 84 replicas, for 150 to 230 s. The feeds start within 30 s. The contents of the files were discarded to save memory, so these runs verify no bytes.
The cells are the worst waits in seconds of the oldest 12, 24 and 60 feeds.

| Journal; reads per server | Before | The forecast, two runs | With a steady rate, disturbed |
|---|---|---|---|
| 256 MiB; none | 1.7, 2.3, 120 | 0.35, 2.1, 124 | 0.27, 1.1, 115 |
| 1 GiB; none | 1.1, 1.3, 45 | 0.08, 0.23, 14 | 0.33, 0.33, 0.44 |
| 1 GiB; 12 MiB/s | 1.3, 1.6, 131 | 0.27, 3.9, 40 | |
| 2 GiB; 12 MiB/s | 1.3, 2.1, 16 | 0.09, 0.1, 21 | 2.0, 2.0, 17 |
| 6 GiB; 12 MiB/s | | | 2.5, 2.5, 2.9, with a median of 10 ms and no alert |

In simulated time, `bench density --replicas 84 --flush-size 1000000 --ssd-journal-size 16GiB --admission --duration 720s` wraps the default journal almost four times, beside 20 MB/s of reads.
The p99 is 11 to 13 ms, the worst wait 25 ms, the journal 35% full and the disk 91% busy. So the published 28 feeds hold with that size. No real run has wrapped it.

By calculation, at 1 GiB the writes take 67% of the disk, the syncs 25% and the seals 6%, so 28 feeds do not fit. The oldest feeds now keep their wait, and the alert names the journal.

## What stands in the way

- **Too small a journal still stalls feeds of middle age.** A feed that is held back hedges, and later catches up at twice its rate. Both add load that the forecast does not expect, so the limit
  swung between 50 and 76 MB/s.
- **500 cameras of 4 Mbit/s on one ingest server still build a backlog:** 10 s with journals of 2 GiB and 12 s with 512 MiB, on 12 disturbed cores. In a traced run on a saturated machine, the journal of 512 MiB
  was at most 55% full and held back no feed. Only about 100 of the 500 streams had bytes in it at a time, so the limit is before the store. It was not isolated.
- Two runs of 28 feeds raised `recovery_data_missing`. The likely cause is that recoveries scanned the discarded contents.
