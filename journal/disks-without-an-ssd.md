# Flushes, reads and destaging on one hard disk

Every disk here is modelled. Runs of processes are `reference-workload run --servers 6 --no-prefill --read-rate 19`, with TLS and C1 on four cores of a busy machine.

## Where the time went

A trace of the model's requests, with 3.6 feeds and 20 MB/s of reads per disk. The disks were 63 to 85% busy.

| | Per second | Share of the disk | Service time, p50 / p99 |
|---|---|---|---|
| journal syncs | 13.0 | 35% | 25 / 35 ms |
| reads | 19.4 | 26% | 14 / 14 |
| destaging steps | 4.4 | 10% | 23 / 32 |
| other syncs | 2.1 | 4% | 20 / 22 |

The slowest flushes waited for a sync, then a slice, and then their own sync. The slowest reads queued at one replica of a hot file.

## Each change's own gain

A run has only 550 flushes, so a throwaway queueing model ranked the policies. It gave 39 / 101 ms for the old code, where processes gave 45 / 99. Rows accumulate.

| | Flush p50 / p99 | Read p99 | |
|---|---|---|---|
| a reader stays with one replica | 39 / 101 | unbounded | |
| a random replica per read | 39 / 101 | 3,226 | |
| a busy server refuses, and states its wait | 38 / 101 | 105 | kept |
| up to three syncs for flushes without a slice | 38 / 66 | 119 | kept |
| reads pass destaging while it keeps up | 38 / 66 | 71 | kept |
| a batch is fixed when it is submitted, as in the product | 39 / 77 | 80 | |
| steps are cut at 2 MiB | 38 / 74 | 74 | kept |
| a batch without a flush waits for an idle disk | 38 / 66 | 72 | not built |

Predicting each feed's next flush gained 3 ms of the median. Adding fast feeds' unflushed bytes to every batch gained 5 ms of the p99. Neither was built.
A refusal needs no state in the client, which with 2,500 servers would always be stale.

Processes, in ms. The first old run was two hours earlier than the other five, which alternated. The new build also has the changes of the writer and of feed shares.

| | Flush p50 | p99 | Worst | Read p99 | Worst |
|---|---|---|---|---|---|
| `05824287` | 45, 44, 44 | 99, 97, 99 | 114, 102, 111 | 589, 487, 1,103 | 953, 1,711, 1,568 |
| `3c6e8f82` | 41, 42, 42 | 84, 93, 85 | 103, 102, 90 | 93, 134, 125 | 131, 216, 261 |
| with an SSD: old; new | 6; 6 | 17; 13 | 23; 23 | 164; 71 | 318; 98 |
| new, 8 feeds on each of four disks, one seek per overwrite, uncached journal | 32 | 69 | 83 | 182 | 344 |

The old build's median with an SSD was 6 ms here, so the 8 to 12 ms of the earlier runs probably came from the machine's load.

## What failed

- A late server was avoided for 10 s, so one burst took two of three replicas out of the comparison. It now ranks behind a queue of one hedge delay only.
- A read that had chosen the shortest queue was refused after 150 ms in it, twice. Ending that raised the reads of tiny files from 160 to 288 per second.
- **Reads miss 300 ms beside a fault on six servers.** The other five disks are then 92 to 97% busy, half of it with journal syncs, and reads fell 8 to 16 s behind
  under a hung or slow disk and in the periods after it. Flushes waited at most 172 ms, and 1,759 beside a slow link. These runs had journals of 256 MiB, and predate the previous fix. More servers were not run.

## Many slow feeds

`bench density` runs the store in simulated time. Its model, which `bench aging` shares, had never charged a write whose handle was closed without a sync. With that corrected, `bench aging` is 63% busy, not 56%.

| Replicas, bytes per second each | Before | Now: flush p50 / p99 in ms |
|---|---|---|
| 24, 1 MiB, uncached journal | the journal fills in 38 s | 63-71 / 103-138 |
| 1,000, 8 KiB | 114 s | 48-53 / 76-79 |
| 3,000, 4 KiB | 76 s | 44-67 / 71-172 |
| 300, 37 KiB | | 52-56 / 76-81 |
| the same, uncached journal | 83 s | **fills in 1,313 s** |
| 1,000, 24 KiB; 36, 1 MiB | | **fills in 610 s; 550 s** |

Three changes gave this, and the first two were measured together. The cache holds undestaged extents, not the last 64 MiB of the ring. The journal has 16 GiB, so each file is synced every few minutes.
Last, a filling journal pauses between syncs, without which the third row filled in 1,193 s. A pause after full batches too limited the journal's own rate, and flushes waited 60 s.
Half steps when the cache was scarce gained nothing. A full journal makes writers move; the last row is beyond the disk.

## Tiny files

A close does not wait for its seal, and a modelled disk syncs at most 50 files per second, so `bench files` measures a burst and leaves a backlog. Nothing limits that backlog yet.
With 64 threads it creates 372 to 402 files per second, as before, and reads 288 to 297 instead of 165. The shared log did 650 and 405.
A seal now starts its write-back in one task and syncs in another. On ext4 in a loop device, 256 files then needed 8 commits instead of 256, and 43 ms instead of 285. `syncfs` was as fast,
but waits for other programs' data. The model charges every sync alike. One run of each build on ext4, short of processors, had 1,843 commits against 2,870, but 720 creations per second against 887.

## A disk that another program has filled

On three ext4 file systems that were filled after four recordings, 3 of 12 seals waited for space, and now none does. Allocating ahead in each replica's file would avoid a race with the other
program, but puts the data disk before a first flush. At first only a part of the spare file counted as free, and nearly full disks refused feeds in the simulator.
