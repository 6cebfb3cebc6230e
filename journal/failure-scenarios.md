# Scripted failure scenarios, and decommissioning

## Problem

The randomized simulator checks safety and final convergence. It says nothing about outcomes that other systems learned
to demand from their own bugs: "is not retried forever", "close does not succeed on one copy", "nothing is copied". Forty
such bugs were restated as scripted tests.

## Bugs found

| symptom | cause | fix |
|---|---|---|
| Two members die before close, the third just after: the file is unreadable | A silent server counts as a holder until it is declared dead, so nothing was copied for 5 minutes | `DelayedCloses`, below |
| File store, full disk: the leader sent the same seal every 2 s forever, although three other replicas existed | Only stale and corrupt replicas were deleted, and a replica becomes stale by storing the seal | An unsealed replica is deleted once three others are confirmed |
| With every packet damaged, a writer used all 256 open chunks | `delayNextAttempt` had no effect during an attempt, and a writer that refills its reserve is always in one | The delay is remembered and applied when the attempt ends |
| `getClusterStatus` returned no counters after a change of leader | Any server answers a status request, so the client stayed with the deposed leader | Such an answer is a redirect |

No scenario lost an acknowledged byte or showed a wrong one.

## Close on one surviving replica

| option | verdict |
|---|---|
| Do nothing: the bytes are on three disks, and all three must fail | Keeps the promise, but an application deletes its source when close returns |
| Copy whenever only one holder is responsive | A brief partition of two racks would start a storm of copies |
| Refuse the close edit until a copy exists | A chunk that the close itself seals cannot be copied before it |
| Commit the close, copy, then respond | Chosen. No new edit and no client change; a retry is delayed in the same way |

The wait ends after 10 s and is skipped if no copy is possible, because failing the close of a closed file helps nobody.

## Decommissioning

Keeping the replicas on the server needs a scan to know when it may go, and that scan races with open chunks and with
pipelines allocated just before the command. Deleting each replica once three others are confirmed makes "refuses
writes and is empty" the whole condition, and the heartbeat already has the count. The cost is that a recommissioned
server comes back empty. Writers need no new message: the server fails its streams, and they switch chunks as for any
failure. If all reserves are on such servers, one flush waits for an allocation. The heartbeat echoes a random id rather
than a flag, or one from before a quick recommission and decommission could show a busy server as drained.

## Can the tests fail?

Each of these was broken in turn, and at least one scenario failed: trusting one restarted replica; taking an absent
answer as empty; never repeating a fence; acknowledging without the downstream members; accepting an old term; a view
that is complete at once; no partition hold; an uncapped lease clock; reads without a barrier; listing stale replicas;
a new request id on retry; no switch from a late pipeline; unbounded recovery and sweep steps; drained with replicas
left; keeping the replica of a failed creation.

Two changes survived at first. Without the read barrier the old leader still refused, because a report from the next term
reached it before the read; the test now holds those reports. Timing servers by the real clock survives still, because
the report receiver's own capped clock keeps them live through the leader's first tick after a pause.

The simulator's servers never held enough replicas for a second slice of a report, so that code had no system test. The
slice size is now a setting, which the scenarios and the randomized runs lower.
