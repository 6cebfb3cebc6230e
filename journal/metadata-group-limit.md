# The limit of one metadata group

## Problem

The reference deployment has 312 M chunks on 2,500 chunk servers. The question is how much room one Raft group has beyond
that, and what ends it.

## Twice the size

One run of `bench failover --chunks 624000000 --chunk-servers 5000 --leases 9000 --rate 500`, without TLS. The three
metadata servers and the emulated chunk servers shared an idle machine of 32 cores.

| | 624 M chunks |
|---|---|
| first edit after a kill, and after a pause | 0.58 s, 0.65 s |
| edit, read, allocation and a lease recovery | 0.69 s |
| restart of all servers with a short log: leader, complete view | 15.3 s, 31.7 s |
| live heap | 11.0 GB, or 17.4 bytes per chunk |
| premature commands, wrong locations, lost leases, spurious elections | none |

The hot failover is the same as [with 3 M chunks](leader-replacement.md), so it does not depend on the size.

## What ends it

| Limit | Reached at | Basis |
|---|---|---|
| a restart of all servers within 30 s | about 312 M chunks with a full log on 8 cores, and 600 M with a short log on this machine | [measured](log-replay.md#where-8-cores-go) |
| a heap of 32 GiB, the most that compressed references address | about 900 M chunks | the sizing rule of 36 bytes per chunk |
| one thread for all edits | 80,000 edits/s held at 312 M chunks | an earlier run |

## The next design

None of this was built. The time of a start comes first, and needs incremental images and stored locations. Beyond the
heap, the namespace would be divided by top-level directory among several Raft groups that share the chunk servers. A
chunk id is a file id and an index, so a range of file ids per group lets a chunk server split its sorted report without
a lookup. A rename between groups would be refused, and each group would see only its own share of the load when it places
chunks.
