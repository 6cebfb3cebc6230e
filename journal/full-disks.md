# Full disks: the layout, checkpoints, start-up and memory

## Problem

Every earlier benchmark started on an empty disk. A real one is nearly full for years, and retention deletes as much as
the feeds write. `bench aging` was written first, and run on release 0.1.0:

| Deletions, live share | Write amplification | Disk busy | Flush p50 / p99, ms | Refused flushes |
|---|---|---|---|---|
| empty disk | 1.02 | 56% | 32 / 102 | 0 |
| uniform, 94% | 2.94 | 98% | 108 / 230 | up to 0.3% |
| mixed, 75% | 2.18 | 81% | 77 / 226 | 0 |
| mixed, 87% | 3.09 | 99% | 113 / 231 | up to 2.5% |
| sudden, 87% | 3.76 | 98% | 118 / 235 | 25% |

Compaction began below 10% of free space, so on such a disk it never stopped. It copied segments that were about to
expire, and it put the copies between new recordings, where the next round copied them again.

## Method

All figures are in simulated time, on the [modelled disk](../docs/testing/benchmarks.md#full-disks), with seed 1. **No real hard
disk was used.** The disk has 240 GB, and a row is the last of 3 to 7 fills. Chunks and segments keep their real sizes, so
the margins are a hundredth of a real disk's. The rows of release 0.1.0 have no I/O scheduler; that alone lowers the empty
disk's p99 from 102 to 85 ms. The model does not age the file system.

## Layouts

- **Lifetimes** (`5f7b80e`, removed by `8a90769`). Each expected lifetime has its own log, and moved replicas go whole to segments
  of their own. The benchmark supplied exact lifetimes, which is the best case; the leader's hint was not built.
- **Journal** (`compaction=eager` until write-behind). Every sealed replica is read back and moved to its own file at once.
- **Lazy journal.** The same move, but only for replicas that outlive their neighbors, and only when the
  space is needed. It came from building the journal: a move that happens at most once need not happen early.

At 95% live; each cell is write amplification, disk busy and flush p99 in ms. The targets were no refused flush, 70% busy and
1.25 times the empty disk's p99, which is 106 ms.

| Deletions | Lifetimes | Journal | Lazy journal |
|---|---|---|---|
| uniform | one log, as on the right | 2.05, 84%, 94 | **1.06, 58%, 86** |
| mixed | **1.05, 58%**, 92 | 2.04, 83%, 94 | 1.29, 64%, **88** |
| random | 4.58, 94%, 99; **40% refused** | 2.07, 84%, 94 | **1.81, 77%, 92** |
| sudden | not run | **2.06, 84%, 94** | 1.86, 78%, 94; **17% refused during one fill** |

The lazy journal was chosen. It is within 6 points of the best in every steady state, and needs no hint, which a changed
retention period or a legal hold would make wrong. Lifetimes win only when the hint is right, and cannot keep up otherwise.
Only the journal survives `sudden`: a disk that filled without deletions has its dead bytes spread over all
segments, and must move 20 bytes to free one until much of it is in dedicated files.

Random deletions missed the 70% target in all three. With 5% of slack, three quarters of the bytes outlive their segment.
Reading and writing those 8.5 MB/s takes 11% of the disk's time without any seek, on top of 56%. So no tuning of a move could
meet it, and [write-behind](write-behind.md) now avoids the read. That entry has the present figures, and those of punching holes.

### What each change gains

| Change | Case | Before | After |
|---|---|---|---|
| compaction is urgent only at 2 dead bytes per free byte | uniform, 94 to 95%: write amplification | 2.94 | 1.03 |
| dedicated files instead of segments for moved replicas | random, 95%: write amplification | 4.58 | 1.81 |
| the I/O scheduler, with moves in steps of 2 MiB | random, 95%: flush p99, ms | 142 | 93 |
| the next round starts at once, not after 1 s | the test's disk of 10 GB: refused flushes | 149 | 0 |

### What failed

- The first trigger counted the reserve as free space. On a small disk, flushes were refused before compaction became urgent.
- The first `random` pattern deleted nothing until the disk was full. Its refusals looked like a bug, and are now the `sudden` row.
- In eager mode the queue of sealed replicas starved urgent rounds, which open replicas of slow feeds need on so small a disk.
- A replica whose index alone was in a sparse segment was never moved. Release 0.1.0 has that bug too.

## Checkpoints, start-up and memory

A checkpoint of 375,000 replicas was one synced write of 22 MB per copy. To keep that at 2% of the writes it came every 2.2 GB of
log, and a start replayed as much. Now a checkpoint appends its changes after every 128 MiB. The whole catalog is rewritten in
frames of 250 KB with direct I/O, and is not copied first: the changes that end a checkpoint correct the earlier frames.

`bench restart` has five crashes of a store with 375,000 replicas and 11 open ones. The model has no cache, so it pays for a second
read of the checkpoint and of the replayed packets.

| Measure | Result | Target |
|---|---|---|
| the most that a checkpoint adds to a flush | 9 to 10 ms; a directory sync, once per rewrite, can add 20 | 20 |
| disk time of a start | 3.4, 3.5, 3.7, 4.2 and 4.7 s, for 86 to 246 MB | |
| processor time of a start, without that of the JVM | 0.9 to 1.2 s | |
| until new chunks, and until all reads | their sum, plus about 2 s for the JVM: 6 to 8 s, so 5 s is **missed** | 5 and 15 s |
| heap per replica, with the table by chunk | 111 to 123 bytes | 150 |

A real server with the launcher's defaults also started on twelve directories of 375,000 tiny replicas each, and then had 512 MB
of live heap: 114 bytes per replica. Its start was bound by the processor, and took 32 s on a busy machine. [Later work](chunk-server-start.md)
has shortened both starts.

- Start-up opened every segment for its size. The sizes are now in the checkpoint, and a disk of 24 TB has segments of 1 GiB, so
  the listing takes 1.2 s. Dedicated files are listed only in the background.
- Verifying the open replicas takes about 700 seeks and 350 MB by arithmetic, or 7 s. Their packet indexes are now in the checkpoint.
  Loading them after the server listens was the alternative, but every answer about an absent replica would then need a third state.
- A sealed replica was a message, a catalog entry, a handle, a chunk id and two map nodes. It is now one object and a byte array,
  in two sorted arrays of pages. A hash table would stall the loop when it grows.

## Scrubbing

One rate limit of 16 MiB/s served all disks of a server, and a disk of 24 TB needs 13.2 MB/s. Each disk now has its own queue and
limit. With `--scrub` the scrubber keeps that pace at 95% live, and finds no damage. The disk is then 76% busy with uniform
retention and 91% with random deletions, the flush p99 is 90 and 97 ms, and no flush is refused.

## Damage at start-up

A failed read of one batch table took the disk out of service, and a table that failed its checksum silently shortened its open
replicas. Marking every open replica as damaged would be safe, but would report hundreds for one sector. So each batch repeats
the previous table, for about 20 bytes per flush, and that rule remains for the last batch and for two adjacent losses. One case
cannot be decided: a last table that the device has replaced with zeros looks like a write that never happened.

That case stays within P1. The server then has the state before that batch, as after a rollback, and it has restarted, so its
answer alone never settles a recovery. The recovery waits for all three members and merges their packets. `ZeroedLastWriteTest`
zeroes the last write on two members, also wipes one of them or damages an earlier packet of the third, and gets every byte.
A flush is lost only if its other two replicas are lost too. A second sync per batch would make that loss visible, but not prevent it.

## Power loss

Three chunk server machines lost power together ten times, while clients uploaded twelve files at a time and deleted nine of
them. The build wrote through the page cache, because [this power loss](power-loss.md) drops no direct write. Afterwards every kept
file was compared, and every replica scrubbed.

| Cluster | Moves per server | Losses during a move, all servers | Files intact | Damaged replicas |
|---|---|---|---|---|
| eager | 371 to 388 | 15 | 102 of 102 | 0 |
| lazy | 100 to 102 | 7 | 102 of 102 | 0 |
| eager, without the sync of a dedicated file | 338 to 351 | 8 | reading failed | 79 per server |
