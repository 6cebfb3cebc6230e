# Slow, hung and offline disks

## Problem

A disk was either in service or failed until the next start. One whose syncs hung raised no alert, passed
`wait-until-safe` and kept getting chunks, so flushes waited for up to 38 s. One that mounted late stayed failed, and all
its replicas were copied at once. Each writer and reader had to find a slow disk by its own timeout.

## Detection

The server times its write tasks: slow from 150 ms, hung after 1.5 s without a completion, out of service after 60 s.

| decision | reason |
|---|---|
| Time counts in ticks of the loop | A paused process would otherwise find every disk hung. The simulator caught the same mistake in the timeout at start-up |
| An idle disk gets a sync without a write every second | `wait-until-safe` mostly runs on quiet clusters. A write would wear one sector for years |
| An idle slow disk gets a real write | A limit on operations does not delay an empty sync, so the disk would seem to recover |
| The rewrite of the state file is not timed beside other work | At first it was. Its five operations each waited for a commit, and marked healthy disks slow at intervals of 10 s |
| The threshold is absolute | A baseline would learn a disk that is always slow. If all disks are slow, every user of the signal ranks them equally |

## Who is told

| path | delay | used for |
|---|---|---|
| a status on each write stream, reserved ones included | 25 ms | writers |
| a refusal of a read that has another replica | one round trip | readers |
| an immediate heartbeat | one message | placement and alerts |
| a list from the leader to its clients | 7.5 s, the interval of renewals | not built: a fault of 15 s would be half over |

A cap on the reader's hedge timeout was the simpler option for reads. It would double the traffic of every reader on a slow
link, which only the server can tell from a slow disk. A queue that moves is never refused, or a sequential reader's own
read-ahead would drive it from replica to replica.

Placement multiplies a server's open replicas plus its MB/s by its write latency. Bytes alone predict little: a chunk is
reserved long before it is written, and a slow feed costs a whole sync for few bytes. The gain of this weighting in flush
waits was not measured by itself.

## A disk that returns

It is loaded into a new store, as a restart would load it, so no second recovery path exists. The old store may still have
tasks in the kernel and timers for compaction. Its access is revoked first, the load waits for its running tasks, and its
files and the lock are released, so that the disk can be unmounted.

| option to avoid copies | result |
|---|---|
| The server keeps reporting the replicas | The leader could count one as confirmed, and delete a real one |
| The server withholds the end of its report | It would be declared dead, with its good disks |
| **The leader postpones chunks that still have two replicas** | Safe after a failover too. It also delays the repair of unrelated chunks, by at most the dead-server timeout |

A disk that fails again within 10 minutes continues its first outage, so flapping cannot postpone repair for good.

## Readers without a leader

A grant expired 30 to 60 s after the next edit, whether or not a leader could renew it. A longer lifetime would slow every
revocation. Instead a reader renews while its grant is under 20 s old, and a server postpones expiry while it hears no
leader. Neither suffices alone: without renewals, a grant may expire a moment before the outage.
