# Few reserves, and a chunk that grows

## Problem

A writer sized its reserves by its rate of the last 20 s. That failed without a leader [after a roll-over or a rise in the rate](bugs/reserves-followed-recent-rate.md).
Each reserve also cost the leader an allocation and an edit, 4.9 and 4.2 per file in three zones, and a roll-over of all feeds filled its link.

## Options

100 Mbit/s for 120 s are 1.5 GB, or 23 chunks of 64 MiB.

- **By rate** is the earlier writer: today's code without `a0b05866`.
- **For the highest rate** is that writer with `ReservePlanner.estimateCapacityBytes` fixed at 12.5 MB/s, so that every feed keeps 39 reserves.
- **Growth** keeps two reserves, or four above 57 Mbit/s. While it has no leader or fewer than two, a recording stays in its chunk, up to 16 times the chunk size.

`leasefs bench bursts --chunk-servers 2500 --leases 9000 --sessions 9000 --events idle,roll-over,idle`: three real metadata servers, emulated chunk servers, and emulated
feeds of 4 Mbit/s that use the writer's planner and requests. Each metadata server's link was limited to 15,000 packets/s each way, and packets were counted on loopback, TCP's acknowledgements included.
All columns have the slower reports and the fewer renewals of the same release. The machine was shared, so the counts are more reliable than the times.

| | By rate | For the highest rate | Growth |
|---|---|---|---|
| 120 s after a roll-over, or a rise in the rate | no | yes, by calculation | yes |
| open replicas | 177,000 | 1,103,000 | 179,000 |
| packets/s in; out, steady | 3,140; 1,840 | 3,880; 2,500 | 3,080; 1,790 |
| packets in per feed's roll-over, above the steady rate | 16, 23\* | 88 | 8.6, 5.8\*, 6.0\*, 6.9 |
| allocations; `add_chunks` per file, besides the allocation in the create | 4.9; 4.2 | not counted | 1; 2 |
| last first flush, s | 3.8, 7.2\* | 13.2 | 4.4, 5.0, 7.6\*, 5.8\*, 3.9 |
| last feed with all its reserves, s | 14.7, 22.7\* | 67.5 | 12.5, 13.5, 16.7\*, 14.3\*, 12.9 |
| elections | 0 | 0 | 0 |

Each figure is one run, and \* marks those with a load average above 150 on 32 cores. An edit replaces a renewal, which lowers the packets by 1.5 or more in every column.

Growth was chosen. **It halves the packets, but does not make the first flushes sooner:** they were already ahead of the reserves, and need a close, a create and an `add_chunks` as before.
The time fell from the earlier 30 to 41 s through the changes to reports, renewals and elections.

## What each part gains

| Part | Gain |
|---|---|
| growth | the 120 s. A feed of 100 Mbit/s has 4 reserves in place of 39, and one of 8 Mbit/s has 2 in place of 5. A feed of 4 Mbit/s had 2 or 3 before |
| one allocation and one edit for all reserves and standbys | nearly all of the saved packets above, since those feeds have 4 Mbit/s |
| series of two to four reserves in three zones | three standbys per series. One reserve at a time would need three per chunk |
| [the order of reserves after a fault](bugs/writer-passed-its-standbys.md) | no simulated feed asks the leader after the loss of a zone |

`bin/simulate-feeds --servers 12 --seeds 3`, by rate and then with growth:

| Fault | p99, ms | Worst, ms | Chunks per feed and hour | Calls per feed and hour |
|---|---|---|---|---|
| none | 75; 79 | 90; 90 | 45; 61 | 609; 640 |
| server paused | 117; 119 | 158; 166 | 319; 223 | 1,392; 1,135 |
| two slow disks | 135; 126 | 376; 247 | 195; 223 | 972; 991 |
| roll-over | 297; 305 | 341; 349 | 1,183; 692 | 2,702; 1,627 |
| roll-over, rack cut off | 416; 408 | 537; 607 | 1,184; 689 | 3,455; 2,102 |
| all restarted | 1,397; 871 | 1,398; 957 | 1,142; 691 | 8,946; 7,509 |
| three zones, one cut off | 150; 150 | 174; 177 | 1,127; 905 | 4,894; 3,516 |
| three zones, server paused | 126; 123 | 172; 156 | 647; 968 | 2,063; 1,406 |

## Saturated chunk servers

On 72 real servers, twelve to four cores, with 259 feeds and TLS, the leader was idle and the chunk servers' cores were the limit. An inline roll-over's first flush took 1.8 s at the median and 5.9 s at worst,
and that after a killed zone 0.7 and 2.7 s. Most of those flushes were waiting for a creation. The next files were opened ahead during that roll-over, with six chunks each.

- The pause after the loss of a zone began only with a hedge, and a killed zone breaks pipelines. It now begins when only standbys are left, and lasts 1 to 6 s in place of 1 to 3.
  Meanwhile a late flush asks for a new chunk only after 1 s. With disks stalled for 600 ms, 40 simulated feeds made 103 allocations in the first second, and now fewer than 10.
- After a roll-over whose first flush took over 150 ms, reserves wait for 1 to 8 s. That flush asks for a second chunk only after twice the time that the first took, at most 1 s.
- A fixed delay for every roll-over was rejected, because an idle cluster's feeds would lack their reserves for nothing. Quadrupling the timeout of a creation with a silent member was tried and dropped unmeasured.

The simulator has no cost of CPU, so it does not show what these gain in flush waits.

## What assumed the chunk size

`chunk.size` could already be 1 GiB, and can change while files exist. So offsets, the replica index, seals, readers and the timeouts of copies take any chunk up to that, and no stored format changed.

- **A chunk server** enforces the capacity that the writer states, and demanded as much free space. The writer now states the grown capacity, and the chunk size as `expected_bytes`.
  A separate field for the larger limit was rejected: a server of 0.4.0 would end the stream at the chunk size, and the writer would have only three chunks.
  Such a server now demands the grown capacity as free space, so a writer that it refuses falls back to the chunk size.
- **Quotas and the headroom** act by refusing allocations. Refused streams therefore never grow, and bulk streams [only without a leader](bugs/busy-feed-stalled-without-leader.md).
- **Repair** picks a target that has room for one chunk size. A target without room for a grown chunk refuses the copy, and another is tried.

Real processes, four chunk servers, 64 MiB chunks: a file that was opened ahead took 100 Mbit/s for 120 s with the only metadata server paused, in chunks of 1 GiB and 427 MB.
Its follower read every byte. The worst flush wait was 335 ms, and 306 ms on servers of 0.4.0. The recovery of both open chunks then took 1.5 s, from the page cache.

## Costs and limits

- A takeover or a restart verifies a grown open chunk, which takes a hard disk about 6 s per GiB, by calculation.
- One chunk lasts 85 s at 100 Mbit/s. That is all that a feed has between its first flush and the edit of its reserves, which a busy leader postpones by up to 8 s, and after the loss of a zone without a leader.
- Two faults of servers during an outage of the leader can break all three chunks of a feed. A fast feed had dozens before.
- In three zones, a feed of 8 Mbit/s spends 1.75 chunk indexes per full chunk in place of 1.6, and one below 3.5 Mbit/s 2.5 as before.

## Not built

- **The reserves' allocation in the response to the first edit** would save one call, but puts five placements per feed ahead of the other feeds' first flushes.
- **Seals on other edits.** A seal and the allocation that follows a switch already leave in one packet.
- **Logging the first chunk with the create** would save a serial call, but a logged chunk could then lack its replicas, and their absence would no longer prove anything.
