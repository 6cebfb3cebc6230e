# Restarting a failure domain at a time

## Problem

`wait-until-safe` allows one node at a time, and only while every chunk has three replicas. At 9 s or more per server,
2,500 servers need over six hours, and one under-replicated chunk stops the procedure. The target is an hour, with no
stalled flush and no repair.

## Options

| Question | Options | Choice |
|---|---|---|
| Where is the state? | In the leader's memory, or in the log | The log. A failover during a maintenance would otherwise place chunks on servers that are about to stop. It is a field of the chunk server's record, so images need nothing new. |
| How do writers leave? | By the closed connections of the restart; by a new command; by the existing `decommission_id` | The id. A stopped machine closes no connection, and servers of release 0.1.0 understand the id, so their upgrade can use it. |
| All servers at once? | At once, or spread over 10 s | Spread. With three domains every pipeline has a member in each, so all of a writer's reserved chunks would break together. |
| When is it safe? | No under-replicated chunk; a search of the repair queue; a scan of the location table | The scan. The queue is bounded, and knows nothing of silent servers. The scan asks the actual question: does each chunk of the domain have a responsive replica elsewhere? |

Only the chosen options were built. The maintenance expires, because a forgotten one would suppress repair forever.

## Results

In simulated time, `MaintenanceTest` pauses each of three domains for longer than the dead-server timeout under four
recordings. Every flush ends within 100 ms, and the leader issues no copy. `RollingUpgradeTest` upgrades real servers from
release 0.1.0 over TLS, under a recorder of that release.

By arithmetic, 63 racks of 40 servers take 10 s of draining, a few seconds of scanning and one restart each. That is under
an hour if a rack restarts and reports within 40 s. It was not run at that size.

## Left open

A new leader's view stays incomplete while a domain is down, so it deletes and copies nothing until the domain returns.
