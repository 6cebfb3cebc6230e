# Repair and recovery as reconciliation

## Problem

Seals, fences, deletes and copies can be lost with a connection, overtaken by a failover, or delayed past a later
decision. A design that reacts to events needs a retry path for each of these, and the state of each retry would have
to survive a failover.

## Decision

One function compares a chunk's reported replicas with the committed log and sends whatever reduces the difference.
Events only make it run sooner. Three things guarantee that it runs: a pass over the unsealed, stale and unknown replicas
every 2 s, a rotating queue of unsettled chunks, and a sweep after any change of membership. Lease recovery has the same
form: each step decides again from the answers at hand, in a pure function, and an answer counts only while the
connection that delivered it is open. A leader therefore holds nothing that its successor needs.

These choices come from reasoning about the protocol, not from measurements.

| question | choice | rejected, and why |
|---|---|---|
| Which replicas license a delete? | Three on live servers without an unanswered delete. That record outlives the connection. | Clearing it at a disconnect: the old command may still run, and a second choice of the surplus would leave two replicas. |
| When does a fresh seal count as under-replicated? | After 1 s, and an unsealed replica of the right version counts as present for 10 s. | At once: the close of a small file can overtake its replicas' reports. |
| When is a server registered? | After it has accepted the leader's term, and not while a connected server has its name. | At its hello: a registration removes the name's previous storage id, so a delayed message from a wiped server could mark its successor as destroyed. |
| When is a partition assumed? | While at least 3 servers and 20% of all are absent, and for up to 5 s afterwards. | Ending the hold with its cause: the servers that reconnect last would be declared dead at once. |
| What does a leader do that is behind a chunk server? | It answers `NOT_LEADER`, and reports lost metadata only after a later read barrier succeeds. | An alert at once: every deposed leader sees the same evidence. |
| How does a deleted file's writer learn of it? | Its replicas are fenced at the highest version, without a complete view. | Deleting them: that waits for the view, and the writer would record into nothing meanwhile. |
| How is a server picked? | Best of at most 64 samples, stopping at the second without a penalty. | A full scan is linear in the servers, and always finds the same least loaded one between two heartbeats. |

## One limit on repair

Repair had five limits: copies per server, more copies for a recovery, 50 MB/s per server at the leader, and on the target a
queue of eight running copies and `copy.rate`. The leader's rate silently capped `copy.rate`, and the target's queue repeated
the leader's count. Now the leader hands out slots, per server and per cluster, and only the target paces bytes. In simulated
time, 32 MiB reach one target in 2 s at 16 MiB/s and in under 0.3 s at 1 GiB/s. At 50 MB/s they take 0.67 s. The price is that one source can serve four targets at their full rates. Its disk scheduler puts flushes first.

## Mistakes

- The first version reconciled a chunk on every report. A fence that cannot store its version is answered by an
  unchanged report, which would have repeated the fence at network speed. Repeated reports are now ignored.
- A fence answer still counted as a holder after the replica's disk had failed. A `REMOVED` report now drops it.
- The simulator found a recovery that stayed stuck with three servers, two of which could not store the new version:
  no copy target was left. Such replicas are now fenced again, and may be replaced.

## Known limits

- After lost metadata, a chunk that the restored log has as open but whose replicas are sealed answers every fence as
  absent. Its file waits for `accept-data-loss`, although the bytes exist.
- A replica of an earlier generation than its chunk is never deleted, even if it merely missed the fence.
- Replicas that share a failure domain are not moved. Only new replicas and the choice of a surplus respect domains.
