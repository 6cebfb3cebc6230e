# The promise audit

## Problem

[Earlier runs](power-loss.md) recorded only the Java client's calls, had no clock jumps or lost disks on separate machines,
and preceded many changes. This audit was designed from the manuals, without reading the product's code. The checker had
these gaps: no Hadoop or HTTP call was in a history; an edit that reports no effect was allowed one; and nothing checked
P6, P7, tokens, the trash or retention.

## Method

[`audit-machine`](../docs/fault-testing.md#the-promise-audit) ran three clusters at once, all with TLS: cached3 (log store,
three metadata servers), file3 (file store, three) and log5 (log store, five). Each has a 1-core virtual machine per
metadata server, one of which also runs the gateway; four 1-core machines with two chunk servers each; and a 2-core client
machine. All three interfaces share the same files and trees, on one monotonic clock. Twelve feeds run beside them.

The emulated power loss drops unsynced writes, but never `O_DIRECT` ones. So cached3's chunk servers preloaded a library
that clears that flag in `open` and `fcntl`. The jars were unchanged. All JVMs ran with `-XX:TieredStopAtLevel=1`, except the
harness's. Empty and old disks were confined to two chunk servers and a minority of the metadata servers, as P1 requires.

## Runs

| Run | Commit | Clusters and time | Seeds | Operations | Result |
|---|---|---|---|---|---|
| 0 | `4550e82` | local, 25 s, no faults | 1 | about 10,000 | **failed**: violation 1, and two mistakes of the new harness |
| 1 | `6ca9076` | 3, stopped after 1 min | 101-103 | | no verdict: the JDK sets `O_DIRECT` with `fcntl`, which the library missed, and two JVMs with C2 took over 20 s to start on one core |
| 2 | `6ca9076` | 3 × 13 min | 101-103 | 347,900 | **failed**: violation 1 in 72 trees. With those calls masked there was no other |
| 3 | `3239288` | a cached log store with five servers, 11 min | 201 | 85,012 | passed |
| 4 | `83b543e` | 3 × 22 min | 401-403 | 578,676 | passed |
| 5 | `ad71a32` | 3 × 21 min | 501-503 | 505,076 | **failed**: violation 2, once, in file3 |
| 6 | `399346c` | 3 × 20.7 min | 601-603 | 525,195 | passed every check; [two wrong statuses](#a-get-returned-409-for-a-replaced-directory) were outside them |

Run 6 followed every fix but the one for those statuses, and was the only attempt at its commit. Its 25 histories span 58.5 of its 62 minutes; in the
rest, the recording clients were killed or starting. Its checker also refuses [a file id of 0](black-box-runs.md#review-of-changed-tests-after-57e23fa).

Two `fault-test local` runs with TLS and every built-in fault, operator procedures included, passed: seed 301 at `3239288` with
five servers and 35,917 operations, and seed 302 at `ed418a5` with three and 17,790. So did seed 613 at `4a0943a`, with 57 faults
and 11,876. At `32f2f93`, two 7-minute runs of `audit-machine` on loopback passed, without clock jumps, partitions or power loss
(seeds 611 and 612, one per store). Their host was overloaded, so they held only 18,977 operations.

In runs 4 to 6, each cluster lost power 16 times: 5 on all chunk servers, 3 on all metadata servers, 4 on all servers (once
with the clients), and 4 on one machine. Each had 14 partitions, 7 of them in one direction. These overlapped the seeded
faults, which run 6 counts per process: 309 kills, 125 pauses, 94 clock jumps of -20 hours to +300 days, and 81 empty or old disks.

### Violation 1: Hadoop's mkdir was not atomic

`FileContext.mkdir` threw `FileNotFoundException` although the parent existed, if another client deleted the path during
the call. `dd9212e` repeats the call, and two others that take two steps. It did not recur in runs 3 to 6.

### Violation 2: a GET returned 404 for a replaced file

A `GET` had opened a file when all chunk servers lost power. Another client replaced the file atomically, the stalled read
failed with "file was deleted", and the gateway answered 404, although the path existed at every instant. No data was lost.
A loop of overwrites and reads did not reproduce it, even with paused chunk servers. This did: kill all chunk servers, start
a `GET`, and move another file over its path. The gateway now opens the path again, which `ReplacedDownloadTest` checks.
It did not recur in run 6, but a race seen once in four runs needs that test as its evidence.

### A GET returned 409 for a replaced directory

The checker takes an unexpected HTTP status for a failed call, which says nothing about the state. A review of run 6's failed
calls found two `GET`s that got 409. During each, other clients deleted the directory and created a file at its path. An atomic
`GET` would have returned the listing, the file or 404. No wrong data was returned. The gateway now fetches the
first page before it answers, and starts again if the path has become a file. `ReplacedDownloadTest` failed without that change.
**The audit has not been repeated on separate machines since.**

One **local** run followed the fix, and was the only attempt: `audit-machine` on loopback at `5c88e6e`, seed 701, for 6 minutes,
with TLS, all three interfaces, the log store and three metadata servers. It used 12 cores of a shared host and kept its data in
tmpfs. Counted per process, it had 22 kills, 14 pauses and 5 empty or old disks, but no clock jumps, partitions or power loss.
Its 102,494 operations had no violation. Netty again reported a leaked buffer from a writer with an emulated crash.

Besides connection errors and timeouts, 11 HTTP calls failed with a status that the checker ignores. A single state explains each.

| Status | Calls | State |
|---|---|---|
| 409 | 4 uploads | another client had recovered the lease, before or during the close |
| 503, 504 | 4 reads or `HEAD`s and a forbidden call; 2 `DELETE`s | all metadata servers had been killed |

None of the 941 answered listings got 409. **That is weak evidence for the fix**: only 9 overlapped both a removal and a file's
creation at their path or an ancestor. In run 6, 2 of 144 such listings got 409, so the unfixed gateway would pass about 9 of 10
such runs. The evidence is `ReplacedDownloadTest`.

### A revoked token could accept a loss of metadata

A local check at `32f2f93` restored a backup that held an admin token revoked later. As documented, only the root token worked
until `admin token resume`, also after a restart, and the revoked token could not resume. The check then started the server
from an old directory. While `metadata_loss` was raised, the revoked token ran `admin accept-metadata-loss`, which cannot be
undone. `399346c` requires the root token there, which `OperatorDecisionTest` checks. Such a token can still read the status.

## Promises and evidence

The counts are from run 6. The last column names how each check was shown to fail.

| Promise | Evidence | Check fails on |
|---|---|---|
| P1, Hadoop's `hflush` and `hsync`, HTTP 201 | 176,674 flushes and 5,045 closes, 407 of them uploads, are in the final content of 5,861 files. 35,136 feed flushes were read back, and no feed failed | unit histories; omitted syncs |
| P2; a retried edit takes effect once; atomic rename and overwrite | all 892 trees have a valid order | unit histories; both violations |
| an error other than `OutcomeUnknownException` means no effect | 42 such edits had none | unit histories |
| P3 | 2,398 recoveries and 4,203 appends; 1,297 flushes and closes were refused, and none was accepted after its lease ended | unit histories |
| P4, also for `HEAD`, ranges, `?follow` and `getFileStatus` | 53,668 reads are prefixes of the final content; no length went back in those or in 56,549 stats | unit histories |
| P5; a broken upload ends at a fragment | every such length is a flush point or a fragment's end | unit histories |
| P6, 30 s | 99 leaders. The longest time without an edit while a majority was past the gate was 13 s, which includes partitions | a synthetic record |
| P6, complete view | 67 leaders were sampled before their view was complete, and had copied and deleted nothing | a synthetic record |
| P7, bounded log | 338 images; the largest log was 3.9 image thresholds, and the check allows 4 | a synthetic record |
| self-healing | every file closed by itself and returned to three replicas; `fsck` was clean; no node exited or logged an error | omitted syncs |
| token prefixes; a revocation acts at once and survives failovers | 5,684 forbidden calls were denied and none succeeded; no valid token was refused | unit histories |
| the trash keeps every flushed byte | all 1,468 deleted files were restored whole | unit histories |
| no guarantee depends on a clock; expiry is never early | nothing expired under a retention period of 2 hours and a trash period of a day | unit histories of lost files |

At `3239288`, a local check without faults also confirmed that a prefix covers whole components, that `write` lacks `read`,
that a `PUT` never replaces, that a revocation ends open followers, and that no log held a token.

The manual needed two corrections. TLS needs clocks within the certificates' validity. The log is not always near two
thresholds: a server that caught up from an old disk reached 3.9 in run 4. The limit of 4 is empirical, so a correct run
may exceed it.

In runs 4 to 6 Netty reported leaked buffers in the load's process. All six in run 6 were from writers whose crash the harness
emulates.

**Controls.** With every `fdatasync` of the chunk servers omitted, they refused to start after a power loss. With only those
of log segments omitted, they started empty, and `fsck` found 126 of 332 chunks missing. Neither was verified to the end.

## Not covered

- P7's edits during a checkpoint, and P6 at full size: the namespaces had a few thousand files.
- P6's complete view rests on the leader's own counters, sampled twice a second.
- Power loss with `O_DIRECT`, torn blocks, or a missing directory sync. Monotonic clocks did not jump.
- Code compiled by C2 in the servers, more than one disk per server, corrupt or full disks, and clusters large enough
  to change the placement of pipelines.
- MPEG-TS boundaries, expiry that is due, backups, certificate renewal and resource limits.
- Flush waits. The worst was 35 s, which includes outages of the whole cluster and JVM starts on one core.
