# Bulk work beside edits

## Problem

Repair, deletion and `fsck` run on the loop that applies edits. Their steps were bounded, but by counts that take tens
of milliseconds at 2,500 servers, by estimate. `fsck /` of 312 M chunks took 130 s.

## Changes

The first five were made together, from reading the code, so only `fsck` has a figure of its own.

| Change | Why |
|---|---|
| `fsck` and the sweep test a chunk's word against a bit set of good slots | One monitor per file and no allocation per chunk. `fsck /` takes 57 to 64 s. |
| Deletes of deleted files, and log positions, wait for the server's next heartbeat | A deleted day touched every server in every tick, which is up to 25,000 messages per second. The delete of a live chunk's replica is still sent at once, because it rests on the other replicas. |
| Visits of open chunks, deleted files and the repair queue run in steps of 128 | 9,000 leases are 27,000 open chunks, of which 4,096 were visited in one step. |
| A chunk that does not fit the repair queue is only counted | A rack has 15 M replicas. |
| The repair queue holds 65,536 chunks per level, in place of 262,144 | Fewer objects to copy and rehash. It still holds a minute of copies. |
| A pause of four times each step's duration, also for the visits that follow a copy's result | See below. |

A profile then showed 16% of the loop in the visits after copy results, which arrive in bursts. On a saturated 8-core VM
with 1,250 servers and 3,000 edits per second, alternated:

| | Before | After |
|---|---|---|
| losing a server: edit p99, ms | 150 | 67, 74 |
| losing a server: longest gap, ms | 175 | 72, 80 |
| copies in 10 s | 5,435 | 5,289, 5,272 |
| replica deletes in 10 s | 883,000 | 319,000, 348,000 |

At full size and 20,000 edits per second, one run each, the p99 while losing a server fell from 153 to 24 ms, and
replica deletes from 97,000 to 54,000 per second. The machine was less loaded in the second run.

Deletion pays for it. That is accepted: recording at full size needs only 420 replica deletes per
second on average. Copies are bound by the 50 MB/s per server, not by the leader.

Not built: repair on a thread of its own. It reads the namespace, the streams and the pending deletes, which would all
need locks, and the rule that no replica is deleted without three confirmed ones is easy to check only on one loop.
