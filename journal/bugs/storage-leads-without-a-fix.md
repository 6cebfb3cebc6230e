# Leads on storage and monitoring that led to no fix

## A short duplicate that another version has displaced

**Found by** reading: [the check after a restore](short-sealed-replica-counted-after-second-restore.md) omits such a duplicate. If its primary's disk were lost after that check, a restart would promote it unchecked.

**Not reproduced.** In the simulator, a short replica was the duplicate of a lost lease's replica at a second restore. Its server crashed and lost the primary's disk at each of 40 moments, 250 ms apart.
The short replica was replaced each time. The leader promotes the duplicate in answer to the server's first report, and the promotion queues it for the check, which ended after about 8 s.
An escape needs that seal command to be lost while later commands on the same connection arrive.

**Test.** `PromotedDuplicateTest` keeps three of those moments. **Cost.** None.

## A chunk that one run under random faults lost

**Found by** an independent, model-run check of histories. A file was closed at 78.9 s, and its second chunk stayed unreadable.

**Verdict.** The run exceeded the promise of two lost replicas, so it shows no bug. The logs cannot prove that the harness destroyed the third replica, because they name no holder of an intact one, and the disks are gone.

| Time | Event |
|---|---|
| 78.2 to 88.1 s | The harness flipped bits on servers 1 and 2. Only these two logged damaged replicas, 62 times |
| 80.1 s | It erased one disk of server 5, and rolled server 6 back to a snapshot from 79.6 s |
| 78.9 to 99 s | It paused the metadata servers in turn, so repair had little time |
| 89.7 s, 101.9 s | Servers 1 and 2 found the packet at the same offset of that chunk damaged |

No third server served the chunk or reported damage, which fits a replica on the erased disk. The harness chose the targets of its flips and of its disk losses independently, so four servers lost data within two seconds.
One run of the same build and seed, with both faults on the same two servers, lost no byte in 294 files. It had one episode of faults only, because the harness then left a disk without access rights.

## `/metrics` takes 5 s

**Reproduced** on real processes, as [the recorded cost](metrics-kept-stopped-gateway.md) of asking the other members about a gateway that seems down. With a killed gateway and one or two paused metadata servers, four scrapes took
5.1 to 5.4 s, and each returned 200 with `gateway_down`. With only one of the faults, they took 0.1 to 1.3 s on a loaded machine.

**Verdict.** No promise is broken, and Prometheus's default `scrape_timeout` is 10 s. A shorter wait would miss [a distant member](distant-member-counted-as-unreachable.md).
