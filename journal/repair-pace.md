# The pace of repair

## Problem

Beside 64 saturating readers, repair fell from 16 to 4.2 MB/s per disk. A copy alternated one read of 1 MiB with one synced append, and each read
waited for a turn among all readers' flows.

## Roofline

A disk reads and writes each repaired byte once. The modelled disk has 6.7 ms per seek, 20 ms per sync and 157 MB/s.

| | reads | writes | free time | limit |
|---|---|---|---|---|
| journal on the disk, 3.6 feeds | 2 MiB, so that a flush waits 20 ms | synced every 4 MiB | 75% | 35 MB/s |
| journal on an SSD | 4 MiB | synced every 16 MiB | 100% | 64 MB/s |

## Results

Seven chunk servers as real processes with modelled disks and 25 feeds, on four cores of a machine whose load varied between 35 and 380. The SSD has no delay.
The rate is the lost bytes divided by the time of the whole repair, tail included, per surviving disk. Flush waits are p99 / worst in ms.

| Build | Load | MB/s | Flush |
|---|---|---|---|
| shared log, before; alternated with the next row; 1 GB lost | readers | 4.1, 3.9, 4.1 | 84 / 100, 81 / 100, 81 / 107 |
| final; 0.9 GB lost | readers | 13.9, 11.4, 10.9 | 113 / 116, 101 / 127, 101 / 115 |
| final; 1.8 GB lost, as in the rows below but one | readers | 16.9, 12.9 | 99 / 124, 95 / 111 |
| shared log, before; 1 GB lost | feeds only | 15.4 | 82 / 95 |
| first step: copies get every other read, batches of 2 MiB, a window of 4 MiB, syncs every 8 MiB | feeds only | 19.7 | 132 / 174 |
| batches of 4 MiB that always merge, a window of 8 MiB, syncs every 4 MiB | feeds only | 21.5 | 114 / 147 |
| final: that, with six slots in place of four | feeds only | 17.9, 21.8 | 109 / 125, 119 / 137 |
| first step | feeds, SSD | 30.4 | 17 / 19 |
| the larger batches, syncs every 16 MiB | feeds, SSD | 28.2 | 49 / 61 |
| final | feeds, SSD | 33.1, 31.5 | 12 / 12, 29 / 37 |

The store changed between "before" and the rest, so the first step has no figure of its own. The later steps gain about as much as the runs differ.
"Final" predates the priority of destaging in the disk scheduler.

- The goal of 30 MB/s beside feeds holds only with an SSD. Without one, the disks were 80 to 95% busy and wrote about 28 MB/s in the middle of a run. For a few seconds
  they also destage the feeds' chunks that the dead server ended, at one seek per flush.
- The goal of 15 under reads was met in one run of five. In the middle of a run the rate is about 19, and a repair of 30 to 70 chunks is largely start and tail.
- Faster repair costs flushes 20 to 35 ms at the p99 where they share the disk. `admin repair --rate` trades it back.

## Choices

- **Turns, not time shares.** Copies and clients alternate, and both read at most 2 MiB beside flushes, so turns are nearly time. A time share over all classes would
  have taken from destaging, which needs 60% of a disk at 28 feeds.
- **Buffers of their own.** Above half of the read budget a connection has one read at a time, which readers could have imposed on copies.
- **The request states its purpose**, and a client could state it falsely. A grant scope of its own would be refused by the sources of the previous release.
- **A batch starts when its last read is due.** Starting at the first ran 1 MiB ahead of the rate, which the test of `copy.rate` noticed.
- **Wrong guess:** that pipelined reads would merge by themselves. The scheduler merged only after a slow slice, and during repair the last slice is often an unsynced write.
- **A filling journal limits its server to one copy.** The window watches flush latency, which an SSD hides until the journal is full.
