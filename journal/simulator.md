# The deterministic simulator

## Problem

The guarantees depend on orderings that real processes almost never produce: a fence that passes an append, a rolled-back
disk that answers a recovery first. A failure that cannot be replayed cannot be fixed with confidence either.

## Decisions

| question | options | choice and reason |
|---|---|---|
| Raft | run SOFAJRaft; write a small Raft; model the group | A model. SOFAJRaft owns threads and timers. A second Raft would test only itself. The model has one committed sequence, makes progress only where links and processes allow it, and keeps what the state machine can observe: deposed leaders, commits after a reported failure, lag, image installs. |
| Linearizability | search the history (Wing and Gong); use the commit order as a witness | The witness. It is linear, tolerates any number of unknown outcomes, and fails at the event rather than after the run. Each API call is tied to the requests that it sent, so a retry under a new id shows as a second effect. |
| Blocking disk calls | coroutines; run each task atomically after its latency | Atomic tasks. A power loss between two calls of one task ends the process there, and its later calls throw. The price: two tasks never overlap. |
| Messages | serialize; pass objects | Objects, with a size check. Payloads are copied into the receiver's tracking allocator, which finds leaks and allows bit flips. |
| Trace hash | protobuf `hashCode`; times and sizes | Times and sizes. A message's `hashCode` includes its descriptor's identity hash. One extra random draw shifts all later times, so they are enough. |
| Fault budget | per chunk; per server | Per server: two damaged servers per run. One case needed more: a recovery may publish unacknowledged bytes that only two servers hold, which P1 does not cover. The budget therefore follows the fence answers. |

## Speed

A seed averages 21 simulated seconds and 40,000 events. 12,000 seeds took 120 s on 10 threads, 0.10 s per seed and thread, on a shared 32-core
VM at a load of about 15. At a load of 60 to 80 it was 0.2 to 0.3 s. The only hot spot in a profile was a checker that looked up the lease of every
byte (6%); it now does so once per lease.

## Bugs found in the system

Seeds refer to the workload of the time, so each bug has a scripted test.

| rate | symptom | cause | fix and test |
|---|---|---|---|
| 11 of 1,500 seeds | `getStatus` returned `NOT_FOUND` for a path that always existed | It pins a file id and then waits for the visible length. An atomic overwrite in between deletes that id. `openFile` had the same steps. | Both look the path up again. `ReplacedFileTest` |
| 1 of 15,000 | A follower reported the end of a file below a length that was visible before its call | A wait joined a chunk listing that was already in flight, from before the file was reopened for an append. | Only a listing requested after the wait began ends it. `ReplacedFileTest` |
| 1 of 15,000 | A file stayed in recovery for good, and its readers timed out | With three servers, two replicas could not store the new version after a failed fsync. Recovery needs two holders, and excluded both as copy targets because they covered the extent. | Such a replica is fenced again and may be replaced. `RecoveryCopyTest` |
| 1 of about 30,000 | A read failed with `CHECKSUM_MISMATCH` within 0.3 s, although an intact replica existed | The reader gave up once every listed replica had failed three times. After a failover only the damaged one had reported. | It gives up early only with three locations. `PartialLocationsTest` |

## False alarms

- "Garbage replica", 14 of 1,500 seeds. The inspector merged all reports of a server into one inventory, and missed deletions that happened while
  every report connection was down. It now keeps one inventory per connection, which starts empty as the protocol says.
- "Edit sent outside a call", 3 of 1,500. The first attempt went into a connection that was already reset, and observers did not see such sends.

## Can it see mistakes?

Each mistake was planted in a scratch copy, and seeds ran from 1. The runs stopped after about 100 s, a few hundred seeds.

| planted mistake | first failing seed | check |
|---|---|---|
| seal before the resend is acknowledged | 21 | P4 |
| read one replica's durable length | 5 | P4 |
| a reader that never waits | 1 | P4 |
| a bound from a restarted replica | 96 | P4 |
| a fence that lets packets through | 25 | P1 |
| recover to a non-flush point | 19 | P5 |
| trust one restarted replica | 239; 126 with sequences | P1 |
| treat a dead server as destroyed | none; 236 with sequences | P1 |
| match a replica without its pipeline id | none; 86 with sequences | P4 |
| drop an empty flush packet on resend | none; 340 with sequences | P4 |
| view complete with half of the servers | at most 6 | P6 |
| ignore a failed read barrier | 122 | P2 |
| apply a retried edit again | at most 6 | P2 |
| no fsync of packets | at most 4 | availability, P1 |
| the middle acknowledges without the tail | none; 1 with the wire check | P1 |

The wrong guess was that independent faults, aimed at protocol messages, would reach everything. Three mistakes need three or four particular
faults in order, so `FaultSequences` injects those orders with random targets and timing:

- A rolled-back member answers alone, while the writer is gone and the other two stay away until they are declared dead.
- A create of a failed attempt arrives after the server lost the real replica with one of its disks. Boot ids and attempt numbers close every
  other path to a continuous replica with the wrong pipeline id. It needed a new fault, a data directory that vanishes under a running server,
  because a failing disk takes 5 s to leave service and a silent connection closes after 4 s.
- A pipeline breaks at an empty flush packet. The client sends one only after memory pressure made it send unflushed bytes early, which gave
  about 0.5 per seed. Some clients now have several writers and a buffer of one batch.

An early acknowledgement loses data only if further faults follow at once, so `AcknowledgementChecker` counts the acknowledging servers on the wire.

## 300,000 seeds

Seeds 1 to 100,000 passed. Of the next 200,000, three failed.

- 251369 and 280296 were an error in the checker. It took a delete on the half-open connection of a wiped server for one
  to the new server of the same name. It now compares storage ids.
- 107267 was a stuck repair. A late create followed a deletion within one report interval, so the removal was never
  reported, and the pending delete excluded the only possible copy target for good. Reporting every removal was tried
  first, but a report must describe the present state, and `P1-replica-durability` rightly objected. A stale report on
  the same stream now ends the pending delete. `ReportRaceTest` scripts the case.

After those fixes, seeds 1 to 100,000 passed again at `50cf647`.

## A stale deletion after a restore

With the trash, `NOT_FOUND` is no longer final. The reader check first tolerated it at any time after a deletion. Once it
was limited to the current call, seed 3911 failed: a wait that began after the restore shared a chunk list that had seen
the deletion. A call that joins an earlier list now repeats it on that error. All 29 planted mistakes were still caught
at `aebf369`.
