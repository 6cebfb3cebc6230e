# One I/O scheduler per disk

## Problem

A flush waits for the slowest of three disks, behind whatever else they do. A chunk server gave each disk 32 write, 8
read and 4 background threads with no order among them, and synced every message as it arrived. On a hard disk a paced
feed therefore cost several syncs per flush, a flush could find twelve reads before it, and four bulk writers raised the
p99 of all recordings above 490 ms.

## Roofline

The model of `hard-disk.c` has one queue, 6.7 ms per read, 20 ms per sync and 157 MB/s. A feed of 1 MB/s is on three
disks, so N feeds per server are 3N MB/s per disk.

| limit | value |
|---|---|
| one flush on an idle disk | 26 ms |
| back-to-back group commits | one per T = 20 ms / (1 - 3N / 157); a flush waits for up to 2T |
| 2T = 100 ms, with equal feeds, perfect balance and no other I/O | 31 feeds per server |
| the same with one slice of 20 ms between two commits | 10 feeds per server |
| throughput, without a bound on the wait | 52 feeds per server |
| sequential reads of 1 MiB, 4 MiB, 8 MiB | 50%, 80%, 89% of the rate |

## Results

`benchmarks/scripts/measure-hard-disks`: real processes over loopback without TLS, six modelled disks, paced feeds with the
mix of bit rates, no readers, 25 s. Three alternated runs on an otherwise idle virtual machine with 32 cores, where the
loads of one version ran side by side. The host withheld processor time in the first run of each version.

| load | e050499 | now |
|---|---|---|
| 3.7 feeds per server: p50; p99 in ms | 62, 58, 57; 104, 92, 91 | 40, 34, 33; 113, 90, 90 |
| 7 feeds | not run | 59, 47, 44; 134, 108, 101 |
| 11 feeds | not run | 89, 62, 58; 189, 133, 126 |
| 20 feeds | not run | 1,155, 111, 106; 16,376, 290, 273 |
| 3.7 feeds and four bulk writers | 283, 231, 209; 655, 522, 495 | 73, 64, 62; 159, 132, 140 |
| those bulk writers, in MB/s | 81, 104, 102 | 22, 41, 33 |
| one cold sequential reader, in MB/s | 81, 83, 84 | 132, 140, 135 |

A server thus holds 4 to 6 feeds at a p99 of 100 ms, far below 31. The traces show why the tail is so early: the p99 is
the flush that finds, on one of its three disks, another commit of 2 to 3 MB (33 to 40 ms) and then a slice of the
store's background work, before its own commit. The median has room until 20 feeds. Only a cheaper sync or smaller
slices can move that p99. Bulk writers pay with two thirds of their rate while recordings share their disks. The reader's
rate includes the moments at a chunk's end in which two disks work for it.

The run with 20 feeds that collapsed predates the last row of the next table, and was not repeated.

## What each change gained

Single runs on a busy machine with three disks, so they show directions only.

| change | before | after |
|---|---|---|
| Every message of a flush but the last may be deferred. The first one used to start a commit that the second had to wait for | p50 53 ms | 37 ms |
| That, together with one large append per batch and the close of a bulk write at bulk priority | p99 335 ms beside bulk writers | 210 ms |
| Bulk bytes join a batch of flushes only every fourth time | 210 ms | 126 ms |
| Consecutive reads are merged, up to 8 MiB | 83 MB/s | 87 MB/s |
| A read crosses the gaps between the batches of a bulk write | 86 MB/s | 94 MB/s |
| Read-ahead of up to 32 MiB, and two slices on a disk without writes | 94 MB/s | 138 MB/s |
| A backlog of large appends fills the batch | 53 feeds per server for 8 s: p50 3.6 s | 2.5 s |

In that overload the disks wrote about 105 MB/s, no stream failed, and the waits were back at a p50 of 40 ms about 12 s
after the extra feeds had stopped.

## Choices

- **Priority is not a queue position.** A device serves what it has been given, so the scheduler gives it little: one slice
  at a time on a hard disk. The limit follows the slices' duration, which needs no setting for the kind of device.
- **One slice runs between two writes**, even if a flush is waiting. Strict priority would starve reads and space
  reclamation under any bulk write, and a bound on starvation would still put that slice into the p99.
  With a journal, [three syncs may precede it](disks-without-an-ssd.md).
- **The writer says what may wait.** Servers could defer every packet without a flush point, but a released writer
  times each acknowledgement, and would leave such a pipeline.
- **2 MiB and 1.5 s of deferral.** With 1 MiB, a mean feed would start a commit just before each of its flushes. With
  300 ms, 11 streams would use 73% of the disk for syncs.
- **Seals and deletions wait** for up to five batch times to share a flush's sync. A creation starts a batch at once, and
  costs one shared sync.

## What failed, and what was left

- One large append per batch, without the exception for a backlog, lowered the throughput exactly when the disk was
  overloaded: a backlog makes every append large.
- Reading across gaps between small extents too would have hidden fragmentation from the tests that count reads.
- An append makes `fdatasync` commit the file system's journal, which is most of its three operations. Overwriting
  recycled or zeroed segments would avoid that. The model charges every sync alike, so this was not built or measured.
