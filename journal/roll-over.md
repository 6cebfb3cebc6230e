# Flush waits at a roll-over, and the disk's limit

## Problem

With files opened ahead, a roll-over held flushes for 330 to 600 ms, even without a fault. Inline, with a leader failure,
it took 1.1 to 1.6 s. The causes were found with class-loading logs, collector logs and CPU samples per 100 ms.

Figures are worst waits in ms from single runs. Q and L are defined in
[figures-of-the-first-release.md](figures-of-the-first-release.md). V is a virtual machine of 8 cores, too few for eleven
JVMs; its runs differ by a factor of two.

## Changes that were kept

| Cause | Change | Before | After |
|---|---|---|---|
| Hashing the first seal command loaded protobuf's descriptors on each chunk server's loop, for 130 ms. Other classes took about 50 ms more, and 80 ms on a new leader. | Key commands by their bytes; load a node's classes at its start. Measured together. | first roll-over on L: 271 at 5,000 feeds, 174 at 500; on V: 659 | on L: 88 and 145 at 3,500; on V: 255, 375, 404 |
| Every attempt to reconnect to a dead metadata server described all open replicas, on the loop. | Report after the peer has answered, in steps of 512. | leader killed, 1,500 feeds on V: 141, 150 | 93 |
| G1 paused for up to 45 ms, and a flush crosses four JVMs. | ZGC for chunk servers and the feed generator. | 3,500 feeds on L: p99 43, first roll-over 145 | p99 23, first roll-over 70 |
| JRaft noticed a silent leader after 300 to 750 ms. | A watchdog starts the pre-vote at 350 ms. | inline on L, 2,800 feeds: 1,072 and 1,087 | with the rows above, 3,500 feeds: 880 and 897 |
| A new file's first flush waited for a read barrier. | Allocations skip it; refusals do not. | inline with a leader fault, on two V: 1,664, 1,553; 2,091, 1,778 | 1,278, 1,408; 1,621, 1,653 |
| Reserves competed with the first chunks of an inline roll-over. | Blocked writers lower the bound on other creations. | no fault, on two V: 1,230; 1,351 | 801; 952, with other changes to the writer |
| After one failure a writer's surviving chunks shared servers, so the next fault needed the leader. | Add reserves until no server is in all. | pause after a kill on Q: 514 at 500 feeds, 426 at 3,150 | 386, 175, 179; 243, 249, 244 |

- ZGC on all nodes raised their memory from 4.7 to 8.0 GB. On chunk servers alone, with a minor collection every 3 s, it is
  about 5.1 GB. Server CPU per flush stayed at 1.3 ms. Netty's leak detection was turned off and its thread cache enlarged
  in the same change; their gain was not measured.
- The watchdog makes an election certain after a leader's pause of 370 ms; before, that took 750 ms.
- The extra reserves cost 0.7 to 1.8 chunks per feed over four server faults.
- For small files the barrier's removal showed nothing: 1,460 to 1,723 files/s on one V, and 1,157 to 581 on the other.

## What failed

- **Scanning open replicas on 4 threads instead of 32** at a restart (`2fb3b26`). On V the scan stalls the other servers,
  which share the device: 336 to 606 before, 233 to 514 after, and the restart took 0.7 s longer. Reverted.
- **Other JVM options on V**, by p99, against 107 and 147: uncommon traps on, 132; huge pages and early tenuring, 136.
- **The first compiler tier alone** gave 68 and 78, because the compilers take a third of the CPU in a cluster's first
  minute. It was not adopted, because servers run for months.
- **64 MiB chunks for one stream.** The guess was that draining the pipeline at each 8 MiB boundary limits it. They gave
  352 MB/s, against 313 and 377. [bulk-writes.md](bulk-writes.md) has the cause.

## The disk

The guess was that the virtual disk slows down at the first write to each block, which reusing segments would avoid. fio on
L, with six writers of synced 4 MiB blocks, refuted it:

| Writes | MB/s, per 2 s |
|---|---|
| 30 GiB of new files | 2,900 to 3,500 for 25 GB, then 360 to 630 |
| overwriting those files | 450 to 1,140 |
| overwriting only 1.5 GiB of them | 3,700 to 4,500 |
| new files after deleting them | 2,500 to 2,900 for 26 GB, then 820 |

This is the behavior of a write-back cache on the host, which a discard empties. Reusing segments would gain nothing and
lose the discards, so it was not built. `run-scenarios` now samples the device beside each run. With 9,000 feeds for 12 s on
L, inside the cache, p99 was 26 ms. 16 streams on Q wrote 733 MB/s for 15 s, the disk's whole rate, but 510 MB/s for 60 s.

## An inline roll-over during a failover

An inline roll-over is six serial steps. A count of each step per 25 ms showed the first answer about 550 ms after the
fault, and then 2,000 waiting feeds taking each step together, for 150 to 200 ms per step. The feed that had waited
longest finished with the last. Meanwhile the new leader's compiler threads used seven to ten times the CPU of its loop.

Worst waits of `roll-over-inline:3150` on Q, one run per row:

| Closes in flight per loop | Compiler threads of metadata servers and generator | Leader killed | Leader paused | Chunk server killed |
|---|---|---|---|---|
| unbounded | default | 1,417 | 1,579 | 377 |
| unbounded | at the lowest priority | 1,334 | 1,233 | 264 |
| 96 | default | 916 | 899 | 207 |
| 96 | at the lowest priority | 1,021 | 924 | 232 |
| 96 | two | 810 | 763 | 239 |
| 32 | default | 1,062 | 773 | 265 |
| 32 | at the lowest priority | 791 | 739 | 235 |
| 32 | two (kept) | 742 | 678 | 289 |
| 32, and idle writers defer their replacements | two | 834 | 786 | 156 |

- With the bound, feeds finish in arrival order. A queued close is sent after 1 s anyway, because the leader may hold other
  closes for 10 s. The bound costs throughput when commits are slow: on the busy L, with commits of 50 to 100 ms, the killed
  leader still cost 1,843 ms, against 2,046 without it.
- A permanent bound also limited four clients to 13,100 closes per second on separate machines
  ([edit-throughput.md](edit-throughput.md)). `ad71a32` applied it only for 500 ms after a close is submitted during a
  stall of 50 ms. **That was reverted:** closes that all start before the stall is noticed went unbounded, which
  `MassCloseTest` caught. In one pair on the busy L, the permanent bound gave 1,374, 1,690, 297 and 563 ms for a killed and a
  paused leader and chunk server, and `ad71a32` gave 1,682, 1,282, 523 and 2,107.
- **A growing window, since removed** ([below](#one-client-per-feed)). Growing whenever closes finish quickly was rejected on paper: they do so right after a failover
  too, so the window would pass 96 within two round trips. It doubled per round trip only once closes had finished for 1 s
  without a gap of 300 ms, and a gap reset it. `bench namespace --clients 4 --concurrency 8192 --duration 4s`, alternated
  on one cluster on the busy L, gave 29,900 and 32,900 files per second, against 8,200 and 12,100. The first second was
  still capped. `roll-over-inline:3150` gave 852 and 912 ms for a killed and a paused leader (948 and 969 on a busier machine),
  both with a trace in the client, against 845 and 778 before.
- Thread priorities need a JVM option that warns unless it runs as root.
- A killed chunk server breaks a chunk of nearly every writer, and the client's loops spent 100 ms on that. A third of it
  was one check with streams and a multiset, which all rows with a bound have as plain loops. An idle writer now seals and
  replaces its chunks after a random delay of up to 0.5 ms per writer on its loop, at most 400 ms, or at its next flush.
- Not built: returning a pipeline with the create, which would tax the creates of empty files, and running the leader's
  request path on followers to compile it in advance.

## One client per feed

On 24 virtual machines an inline roll-over took 624 to 1,252 ms, with a median of about 250 ms, and up to 2,350 ms with a paused leader. By
count, each feed opened about five TLS connections for its first chunk and its reserves, and two more to the followers during the election.

- A new file asks for the servers of the closed recording's next reserve, and runs on the same event loop. Its first flush needs no handshake.
- Its reserves follow 1 to 3 s later. The price is that a fault in those seconds needs the leader.
- A client that writes keeps idle connections to the followers. It opens one per renewal, so that a restarted server is not flooded.
- Only recordings bound their closes. That replaced the growing window above, which existed for bulk loads.

Worst waits of `roll-over-inline:3150` on an idle machine of 32 cores with a tmpfs, one run per row:

| | No fault | Leader killed | Leader paused | Server killed | Server paused |
|---|---|---|---|---|---|
| `e050499` | 291 | 688 | 1,018 | 142 | 560 |
| `5d7d0c3` | 129 | 597 | 720 | 317 | 373 |
| without the bound on closes | 137 | 821 | 1,058 | 261 | 418 |
| with reserves at once | 186 | 823 | 782 | 326 | 520 |

Both mechanisms stay. For the killed server, idle writers again spread their seals, over 1 ms per writer on their loop. Three runs of `2bcee7c`
then gave 109 to 162 ms without a fault, 479 to 685 and 554 to 620 for the leader, and 145 to 163 for the killed server. Between them `e050499`
gave 166, 730, 739 and 146, and once 178, 814, 3,019 and 1,343 while the host withheld 294 s of CPU time.

On the virtual machines these changes did not reach 400 ms. One run at `70f7c8e8` had a median of 172 ms and a worst wait of 988 ms, with only two
hedges. Single hops took up to 450 ms while the disks took under 90: every feed sends a whole second's bytes at once, through a network
whose tunnel is limited by CPU. The gains of the reused pipeline and of the idle connections were not measured by themselves.

Returning a pipeline with the create was again not built, because it saves one round trip of 2.6 ms. An application can overlap the close
with the create through `closeAsync`. The benchmark does not, so that it stays comparable.

## On loopback, before 0.3.0

Six chunk servers on a tmpfs show neither a hard disk's queue nor a network. The table has the worst flush wait in ms of a build before 0.3.0, on an idle
machine of 32 cores, without TLS, in three runs. 0.1.0 has two valid runs of the roll-over.

| | That build | 0.1.0 |
|---|---|---|
| 500 feeds, leader paused | 12 to 17 | 12 to 18 |
| 500 feeds, chunk server paused | 95 to 123 | 199 to 236 |
| inline roll-over of 3,150 feeds | 109 to 162 | 166, 291 |
| the same, leader killed; paused | 479 to 685; 554 to 620 | 688, 730; 739, 1,018 |
| the same, chunk server killed | 145 to 163 | 142, 146 |
