# The promise audit

There were two audits. Each was made by a model that wrote none of the product's code, and all verdicts here are model-labelled.
The [first](#the-audit-of-the-first-release) passed 525,195 operations under random faults, and missed two ways to lose acknowledged
bytes, which reading the recovery code then found. So the second also read every rule that deletes, truncates, seals or acknowledges,
and scripted the sequences that looked dangerous.

## The second audit

### Known bugs, repeated on real processes

Each script used only commands, HTTP and the client libraries, on a local cluster with TLS. Running it on 0.1.0 too shows that it can fail.

| Case | Variants | Now | 0.1.0 |
|---|---|---|---|
| an open chunk stays in one rack | a rack paused or killed for 12 s, the writer busy or idle; then the other rack is lost | 3 of 3 readable | 0 of 3 |
| a Hadoop writer ends at JVM shutdown | exception, SIGTERM, exit, `hflush`, append, builder, `FileContext`, no cache, a busy thread, abort | at the last flush, on Hadoop 3.3.4 and 3.5.0 | 7 of 9 past it; 3.3.4 fails for `file://` |
| frame boundaries | 25 streams, each cut 6 times: garbage, 192- and 204-byte packets, two programs, audio only, CMAF, Smooth Streaming, MOV, Matroska, WebM | no partial frame in ffprobe's packet hashes | cut at any byte after garbage, and in 192- and 204-byte packets and Matroska |
| churn in the trash | 8 directory layouts; expiry beside deletes and beside other expiry | 7 of 8, then finding 7 | 0 of 8, and no expiry |
| recipes | all six, with G.711 audio, also against a server with another certificate | audio kept; that server got no byte | it got the upload |
| disks | one or both hang; an unreadable sector in each kind of file; a late mount | alert within 4 s, worst flush 0.39 s, no disk dropped, no copy | no alert; `state` drops the disk; copied at once |
| the longest path | `du`, `fsck`, `ls -R` | pass, but see finding 6 | stack overflow |
| the Raft log | the first or second sector of an unsynced append is lost | starts with every acknowledged edit | refuses to start |
| a token revoked in lost edits | status, `df`, audit log, backup | refused | status and `df` answer |
| a directory is replaced between two pages | | an empty last page | the page holds the file |
| a timed-out creation as a location | 30 files beside a paused server | 3 locations each | the same, so this script proves nothing |
| reading while a recovery waits | `cat`, `get`, `tail`, HTTP, Hadoop, the mount, S3, the dry run | 20 of 22 MB at once, but see findings 4 and 5 | not run |

Two wrong guesses cost time. ffprobe showed a torn last frame in every MPEG-TS file, because only the last packet lacks side data.
For HEVC it still did, because ffmpeg's parser counts a zero of the next start code with the previous frame.

### Findings

| | Finding | Found by | Outcome |
|---|---|---|---|
| 1 | **`record` lost spooled input.** A power loss left the spool shorter than the file. New input reused those offsets, and after a second restart it counted as uploaded: `--drain` exited with 0, and 80,000 of 100,000 bytes were in no file | reading, then a script | fixed; the script passes |
| 2 | **A resumable upload acknowledged other bytes than it stored.** A live `PATCH` that replaced the unacknowledged rest of a frame got 204, and the file kept the earlier 3,196 bytes | reading, then a script and the load | fixed; both pass |
| 3 | The spool was not synced while the recorder caught up, because acknowledgements kept coming | reading | fixed |
| 4 | S3 had no way to read a prefix, and one waiting recovery blocked the listing of its directory | script | `s3.read.prefix`; the script passes |
| 5 | `du` printed a lower bound as a length | script | fixed; the script passes |
| 6 | A rename that made a path longer than 4,096 bytes aborted `fsck /` | script | fixed; the script passes |
| 7 | Below six levels, one directory's churn evicted another's trash | script | fixed; the script passes |
| 8 | The 4 s bound of a power loss started anew in each recorder process | reading | fixed |
| 9 | A server without a leader let a revoked token override the vote gate | reading a caveat | fixed |
| 10 | With the file store on overloaded disks, a stream's first flush waited 7 to 30 s, and other flushes 0.2 s | local run 4 | the creation timeouts changed afterwards, but it was not measured again. It costs time only |
| 11 | **A recovery kept an unacknowledged flush on two servers, and both were rolled back 42 s later.** The chunk had waited behind the repair of earlier faults. The file's 2,294 acknowledged bytes stayed readable, and its last 284 did not | local run 6 | narrowed: such a chunk is now copied before others with two replicas. The design allows the rest, but the history checker does not |
| 12 | A log reached 4.3 image thresholds. The server seems to have been killed between an image and its purge, and a start purges nothing | local run 6 | fixed: a start finishes the purge. The audit's limit of 4 is unchanged |
| 13 | **`record --drain` deleted the only copy of 299 frames.** It skipped everything after the standby's first key frame, although the standby had a gap. The change that removed duplicates after a takeover had introduced this | reviewing the commit, then a script | fixed; the script passes. Frames that the standby lacks between two key frames that it has can still be skipped |
| 14 | **Hadoop listed an open file as an empty directory** if the file vanished while its length was resolved | separate machines twice, local run 6b | fixed |
| 15 | **After a power loss `record` uploaded zeros.** An append into a written block had extended the spool file's size on ext4, but not its data. 9 files ended in garbage, and one of them continued with the next stream, misaligned | separate machines; then an ext4 shutdown on a loop device | fixed: a data file is not continued after a sync or after 20 s. Six such shutdowns tore no file; before, four tore three. An earlier writeback can still leave zeros, which a start after a reboot trims |
| 16 | **A file ended inside a frame** if a power loss cut the spool within a segment that had already rolled over | reviewing the trim, then a script on the spool's classes | fixed in `eaf76504`; the script passes. As on a pipe, MPEG-TS that is cut exactly between two packets looks complete |
| 17 | After a SIGKILL and a clean reboot, the trim cuts an intact, unsynced data file that ends in a zero byte. The gap discards all later data files | the same | documented, not fixed. It costs at most the last 4 s, and no acknowledged byte |

The fixes of findings 13, 15 and 17 were later replaced: see [the takeover](bugs/handover-discards-only-copy.md) and
[the spool's checksums](bugs/spool-uploads-zeros.md).

Reading found no losing sequence in the hedged flush, the shared log's replay, checkpoints, compaction and write-behind, lease
recovery, duplicates of replicas, retention or the purge of the trash. The harness had one bug: it crashed on a `Content-Range` with an
unknown length.

### Damage to two servers

[`audit-damaged-disks`](../docs/testing/fault-testing.md#damaged-disks) aims at what the first audit missed: any two disks, during a recovery of
overlapping chunks, with a third disk offline. It and its prototype ran 30 rounds with 480 files, 5 of the rounds on the file store and 7 with
`compaction=eager`. No acknowledged byte was lost. After the last fix, three more rounds passed, and the script failed in the fourth
without a verdict: it had left a server without a usable disk, and does not handle that such a server waits instead of starting.

### Histories under faults

The load gained resumable uploads, S3, the mount, two recorders and files that make compaction run. The faults gained slow, hung and
offline disks. Local runs had TLS, three metadata servers, six chunk servers on modelled hard disks and an overloaded host, and no
partition, clock jump or power loss. They are all listed, except one of 44 s that reproduced finding 10.

| Local run | Store | Seconds | Operations | Result |
|---|---|---|---|---|
| 1, 2 | log | 150, 330 | 20,279, 46,089 | **failed**: finding 2, and mistakes of the new harness |
| 3 | log | 330 | 48,988 | passed |
| 4 | file | 330 | 35,576 | passed |
| 6 | log, eager | 330 | 41,244 | **failed**: findings 11 and 12 |
| 7 | log | 300 | 33,786 | passed |
| 6b, the seed of 6 after those two changes | log, eager | 330 | 41,969 | **failed**: finding 14 |
| 8, before the last change to Hadoop listings | log, eager | 330 | 45,257 | passed |

**On separate machines**, three clusters ran at once for 8 minutes at `af65a5a4`, on 26 virtual machines with ext4. It was the only attempt at that commit.
A had the log store, B the log store with `compaction=eager` and five metadata servers, and C the file store. A and B had modelled hard
disks. A preloaded library cleared `O_DIRECT`, because the emulated power loss keeps direct writes.

Each cluster lost power 12 times: 3 on all chunk servers, 2 on all metadata servers, 1 on every machine, and 6 on one or two chunk servers'
machines. Four of those hit one recorder: while healthy, twice while cut off, and while it caught up over a slow link. Each had 5 partitions, 2
of them in one direction. Counted per process, the seeded faults added 114 kills, 52 pauses, 26 slow or hung disks, 17 offline disks, 26
empty or old disks and 28 clock jumps. At the end the chunk servers of A and B had 1,653 dedicated files, so data was being moved.

| Promise | Evidence on separate machines | Verdict |
|---|---|---|
| P1, also for resumable uploads | 169,286 operations in 12 histories lost no acknowledged byte. `fsck` was clean, and the files that compaction moved had their hashes | holds |
| P2 | all trees but two have a valid order | **finding 14**, in the Hadoop adapter |
| P3 | no writer was acknowledged after its lease ended | holds |
| P4 and P5, also for the mount and S3 | every read is a prefix and every length a flush point, in 2,873 answers of the mount and 1,605 of S3 too | holds |
| P6 | 54 leaders; at most 12 s without an edit; 46 sampled before their view was complete had copied and deleted nothing | holds at this size |
| P7 | 129 images; the largest log was 3.3 thresholds | holds; edit latency was not measured |
| tokens and the trash | no wrong access decision; every deleted file was restored | holds |
| the recorder | 6 recorders stored 58,314 of 59,125 frames through 39 power losses of their machines, and every acknowledged length. 19 frames were repeated | **finding 15**. Where no file was torn, at most the last 5 s were missing |

**The run was repeated once at `b7ad3d0d`**, after findings 13 to 15 were fixed, with the same layout and the same schedule of power losses and
partitions. The emulated power loss keeps the boot id, so the spool would never trim zeros. In A and B, a script therefore changed
the boot id in the spool's `synced` file after each power loss. In C it did not.

| Promise | Evidence at `b7ad3d0d` | Verdict |
|---|---|---|
| P1 to P5, tokens and the trash | 160,095 operations in 12 histories had no violation. `fsck` was clean, and the files that compaction moved had their hashes | holds |
| P6 | 44 leaders; at most 11 s without an edit; 34 sampled before their view was complete had copied and deleted nothing | holds at this size |
| P7 | 120 images; the largest log was 3.6 thresholds | holds; edit latency was not measured |
| the recorder in A and B | 4 recorders stored 37,481 of 38,078 frames through 26 power losses, and repeated none. Three of those left a data file that ended in zeros. No stored file was torn | holds |
| the recorder in C | 2 recorders stored 18,667 of 18,926 frames through 13 power losses. One of 105 files repeated 11 acknowledged frames, and then had 3,456 zeros and the next stream's tables | **failed**: finding 15 without the trim |

A fault on that machine of C had called `sync` a few seconds before the power loss, which is probably the early writeback. A real power loss
changes the boot id, so the verdict is a limit of the emulation. But it shows that starting new data files does not suffice without the trim.
A spool whose disk loses writes while its machine keeps running can still upload zeros.

The servers logged errors only for offline disks. Netty again reported leaked write buffers in the load's process, four times, which was not investigated.

**No run on separate machines followed the fix of finding 16**, which changes only how a spool is restored. The audit's camera writes whole frames, so
it would hardly find that bug. Neither run covered a real reboot, a takeover, a full disk, torn blocks, a missing directory sync, or `O_DIRECT`
under power loss.

**Controls.** `fault-test corrupt` falsified 766 responses of a history of run 3, in six ways and for every client, and the checker
reported the expected violation each time. `audit-recording` detects four corruptions of a stored file in every run.

### Caveats

| Caveat in the manual | Verdict |
|---|---|
| Unflushed bytes may be lost, and a failed flush may take effect | Within P1 and P3 |
| Flushes wait and fail with fewer than three servers | Within P1: nothing is acknowledged |
| Replicas of a silent server or an offline disk are copied after 5 minutes; `close` may return with one reachable replica | Within P1: three copies exist |
| A recovery may keep an unacknowledged flush on two servers, which is unreadable if both are lost | Within P1, and the design allows it with an alert. It is the weakest point of P4: those bytes may have been visible |
| A recovery waits for restarted servers, offline disks or an operator | Costs time only. The proven prefix is readable |
| The same last packets lost on all three servers can go unnoticed | Beyond P1. That includes a zeroed last batch table, and one damaged replica whose two peers are destroyed |
| `accept-data-loss`, `accept-metadata-loss`, `restore`, `remove-server`, `override-vote-gate`, and `--format` on an unmounted disk | An operator gives up the promise explicitly |
| One of three metadata servers down and another restarting leaves no leader | Within P2: a refusal, not a wrong answer |
| A listing of several pages is no snapshot; a listed length may be a marked lower bound | Within P2 and P4 |
| A deleted file's writer is acknowledged until its fence, and its reader may go on | Within P3 and P4: no other file gets those bytes, and the trash keeps them |
| The mount's status of a closed file may be 1 s old | Within P4 for opens and reads, which the load checks. A bare `stat` after an append is not linearizable |
| A restart of all metadata servers can exceed 30 s from about 300 million chunks | **A miss of P6** at the full scale. It costs time only |
| A cut-off chunk server honors a revoked read grant for 150 s | Outside P1 to P7, and the price of reads without a leader |
| A server without a leader accepts a token that was revoked in entries it lacks | A bug for `override-vote-gate` (finding 9). Reading its status is outside P1 to P7 |
| The trash is purged early on a full cluster or beyond its file limit | Within P1: the files were deleted or had expired |
| Plain ffmpeg loses frames when its gateway stops, and its exit status confirms nothing | Within P1: those bytes were never acknowledged |
| `record` repeats frames after a takeover or a slow recovery, and loses 4 s in a power loss of its machine | Within P1: spooled bytes are never reported as acknowledged |

## The audit of the first release

### Problem

[Earlier runs](power-loss.md) recorded only the Java client's calls, had no clock jumps or lost disks on separate machines,
and preceded many changes. This audit was designed from the manuals, without reading the product's code. The checker had
these gaps: no Hadoop or HTTP call was in a history; an edit that reports no effect was allowed one; and nothing checked
P6, P7, tokens, the trash or retention.

### Method

[`audit-machine`](../docs/testing/fault-testing.md#the-promise-audit) ran three clusters at once, all with TLS: cached3 (log store,
three metadata servers), file3 (file store, three) and log5 (log store, five). Each has a 1-core virtual machine per
metadata server, one of which also runs the gateway; four 1-core machines with two chunk servers each; and a 2-core client
machine. All three interfaces share the same files and trees, on one monotonic clock. Twelve feeds run beside them.

The emulated power loss drops unsynced writes, but never `O_DIRECT` ones. So cached3's chunk servers preloaded a library
that clears that flag in `open` and `fcntl`. The jars were unchanged. All JVMs ran with `-XX:TieredStopAtLevel=1`, except the
harness's. Empty and old disks were confined to two chunk servers and a minority of the metadata servers, as P1 requires.

### Runs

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

#### Violation 1: Hadoop's mkdir was not atomic

`FileContext.mkdir` threw `FileNotFoundException` although the parent existed, if another client deleted the path during
the call. `dd9212e` repeats the call, and two others that take two steps. It did not recur in runs 3 to 6.

#### Violation 2: a GET returned 404 for a replaced file

A `GET` had opened a file when all chunk servers lost power. Another client replaced the file atomically, the stalled read
failed with "file was deleted", and the gateway answered 404, although the path existed at every instant. No data was lost.
A loop of overwrites and reads did not reproduce it, even with paused chunk servers. This did: kill all chunk servers, start
a `GET`, and move another file over its path. The gateway now opens the path again, which `ReplacedDownloadTest` checks.
It did not recur in run 6, but a race seen once in four runs needs that test as its evidence.

#### A GET returned 409 for a replaced directory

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

#### A revoked token could accept a loss of metadata

A local check at `32f2f93` restored a backup that held an admin token revoked later. As documented, only the root token worked
until `admin token resume`, also after a restart, and the revoked token could not resume. The check then started the server
from an old directory. While `metadata_loss` was raised, the revoked token ran `admin accept-metadata-loss`, which cannot be
undone. `399346c` requires the root token there, which `OperatorDecisionTest` checks. Such a token can still read the status.

### Promises and evidence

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

### Not covered

- P7's edits during a checkpoint, and P6 at full size: the namespaces had a few thousand files.
- P6's complete view rests on the leader's own counters, sampled twice a second.
- Power loss with `O_DIRECT`, torn blocks, or a missing directory sync. Monotonic clocks did not jump.
- Code compiled by C2 in the servers, more than one disk per server, corrupt or full disks, and clusters large enough
  to change the placement of pipelines.
- MPEG-TS boundaries, expiry that is due, backups, certificate renewal and resource limits.
- Flush waits. The worst was 35 s, which includes outages of the whole cluster and JVM starts on one core.
