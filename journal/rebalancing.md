# Rebalancing

## Problem

A new chunk server gets only new chunks. The leader has no list of a server's replicas, just 8 bytes per chunk, and a
move must never be the reason for a lost replica.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where it runs | A client tool, as in HDFS: needs a listing per server, and stops with its terminal | The leader. Only the rate is logged, so a successor carries on |
| What is balanced | Used bytes: the shared log frees space only after compaction, so a source would be drained too far | Replicas per byte of capacity, with a guard on free space |
| Finding chunks | An index per server: at least 7.5 GB for 940 M replicas | A cursor over the location table, 1,024 steps per tick, which stops while no target is free |
| Deleting the source | A move command with its own safety rule | The ordinary rule for a surplus replica, with a hint. A move is allowed only if that rule would pick its source, which also keeps the failure domains |
| Moves that heartbeats may not show yet | Adding them to both counts: a target looks overfull once its heartbeat has them too | They only ever reduce an excess or a deficit |

Without the hint, the failover scenario left the new server with 13 replicas instead of at least 43. With it, the
number of copies equals the number of replicas that the new server ends with.

## Checks

1,800 simulator seeds passed with rebalancing among the faults; each requires it to end by itself.

With 31.2 M chunks on 2,500 emulated servers, 109 of them at half their share, the leader made 765 copies and 765
deletes in about 25 s, which is the default rate. Its loop used 17% of a core, against 13% idle (12% against 9% in
another run), on an overloaded machine. A tick's cost does not depend on the chunk count, apart from copying one
shard's file ids. The full 312 M chunks were not run; there, finding that nothing can move takes one pass of 8.5 hours.
