# CPU per flush

## Roofline

A 32 KiB flush is received and checksummed three times, forwarded twice and copied into three aligned buffers: eight
copies and three CRCs, about 30 µs if they run from cache. It needs three device writes and three syncs, unless it
shares them. Everything else is system calls and wake-ups, which are expensive in a virtual machine.

## Measurements

5,000 feeds of 32 KiB/s on 6 chunk servers and 16 vCPUs, sampled for 10 s per thread from `/proc`. One run each, while
other work kept the machine's load average at 45 to 70, so compare the rows only with each other. The figures are cores,
summed over the six servers.

| change | loop threads | disk threads | syncs/s | p50 wait |
|---|---|---|---|---|
| shared log, a batch whenever the disk is free | 2.2 to 2.4 | 1.5 | 2,500 to 3,700 | 4.5 ms |
| batches spaced by up to 10 ms (kept) | 2.0 | 0.47 | 600 | 12 ms |
| and the loop sleeps 1.5 ms before each poll (rejected) | 1.5 | 0.47 | 560 | 22 ms |

A profile of the first row had 28% of its samples in context switches and wake-ups, and under 2% in copies.

- **Spacing** saves a third of the CPU and five sixths of the syncs, and with them the padding and inode writes: 560
  became 505 MB/s on the device for 492 MB/s of packets. The interval grows with the number of streams, because a fixed
  one would cut a single synchronous writer to 100 flushes per second.
- **Sleeping in the loop** (a Netty `SelectStrategy` that parks before it blocks) cut the wake-ups from 11,200 to 2,700
  per second, and a fifth of the remaining CPU. But a flush crosses six hops, and every stream would pay, fast ones too.
  It was a five-line experiment and was not committed.
- Preallocating or recycling segments would save the inode write of each batch. At 100 batches per second it was not
  worth the stale pages that direct writes could then leave in the cache.

## The roll-over

When 5,000 feeds closed their files within a second, the others waited up to 880 ms. Each close causes nine seals and
six deletions, which ran on the packets' loop as they arrived.

| change | worst wait at a roll-over or mass close |
|---|---|
| none | 750 to 880 ms |
| seals, deletions and copies get 0.2 ms of the loop per 4 ms; reports are batched for 10 ms | 600 ms |
| and the JIT compiler emits no uncommon traps | 135 to 380 ms; 76 ms at the second roll-over of a run |

The difference between a first and a second roll-over suggests that most of what remains is code that has never run. The
same holds for the first fault, which is why the launcher disables uncommon traps for the nodes and the load generator.

## Huge pages, and sleeping after all

The sleeping was later removed: it began at 128 active streams per server, and a server on hard disks has about 11. `e050499` has it.

At 4,000 feeds a flush still cost 0.50 ms. In a profile of the chunk servers, a third of the samples were wake-ups and
context switches, and the disk threads had a fifth. Server CPU in ms per flush, one run of 10 to 15 s each; L was busy.
Q and L are defined in [figures-of-the-first-release.md](figures-of-the-first-release.md).

| Change | L | Q | p50 wait |
|---|---|---|---|
| none | 0.77 | 0.50 | 10 to 11 ms |
| the buffer of direct writes is in huge pages, and outlives its segment | 0.68 | | 10 ms |
| and an idle loop parks for up to 2 ms before it blocks on its sockets | 0.57 | 0.37 | 15 ms |

The objection to sleeping was that fast streams pay too. The interval now grows with the number of continued streams, and
is 0 up to about 250 feeds per server. Beyond that the log already spaces its syncs by more. A loop with ready sockets
never parks.

A C program showed the effect of huge pages alone on L: six writers of synced 4 MiB blocks reached 2.5 and 3.3 GB/s with
them and 2.0 without, at 220 instead of 430 µs of CPU per write. On Q the device's rate hardly changed.

## What remains at 4,000 feeds

A 60 s run on the busy L cost 0.55 ms per flush, with the compilers still at work in its first 20 s. In its quietest
10 s the chunk servers' loops took 0.29 ms, their disk threads 0.09, and the nearly idle metadata servers 0.04. The kernel had
43% of the chunk servers' samples, mostly in TCP and wake-ups. No function outside the scheduler had more than 3%.
