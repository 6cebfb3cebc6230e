# Power loss and partitions on separate machines

## Problem

A killed process keeps the page cache, so the local fault test cannot find a missing sync. This check was designed from the
guarantees and the manuals, independently of the servers' code.

## Method

Four clusters ran at once on separate virtual machines (AMD EPYC, ext4, a round trip of about 2 ms), under the same faults.

| Cluster | Store | Metadata servers |
|---|---|---|
| log3 | log | 3 |
| file3 | file | 3 |
| cached3 | log, in a scratch build whose `createUncachedFile` returns the cached file | 3 |
| log5 | log | 5 |

Each has a 1-core machine per metadata server, four 2-core machines that each are one failure domain of two chunk
servers, and a 4-core client machine. Settings: 1 MiB chunks, 25 s leases, a dead server timeout of 8 s, a partition hold
of 20 s, and `image.threshold=256KiB`, with which a log held only its last 1000 to 2000 entries.

The load is `fault-test load --clients 4` followed by `verify`; `bench feeds` with 50 feeds of five 16 KiB flushes per
second, 4 followers and two roll-overs; and repeated 25 s runs of 8 feeds of 1 MiB/s, whose deleted files keep space
reclamation busy. `fsck` of the whole namespace ends each run. The data directories were kept from run 1 to run 5.

The power loss is emulated: it kills the processes without closing their connections, and drops the file system's
unsynced writes. Most restarts came 1.5 to 3 s later. It is weaker than a real one in three ways. It never drops `O_DIRECT`
writes, so **only cached3 tests the log store's syncs**. Any sync saves all creates and renames, so a missing
directory sync goes unnoticed. No 4 KiB block is torn.

## Runs

Power losses are counted as all chunk servers / all metadata servers / all servers / one domain. The figures are for
log3, file3, cached3 and log5.

| Run | Commit | Faults | Operations, thousands | Worst flush, s | Result |
|---|---|---|---|---|---|
| 1 | `3c06e1d` | 3/3/4/0 in 270 s | 58, 40, 44, 26 | 11, 14, 11, 15 | passed |
| 2 | `dbe6cd3` | 1/1/2/3 and 14 partitions in 315 s | 80, 79, 71, 64 | 19, 21, 19, 19 | passed |
| 3 | `5882ad9` | 5/2/3/0 in 115 s, some during start-up | 11, 14, 13, 9 | 30, 23, 22, 25 | passed |
| 4 | `d239bc4` | 7/7/5/0 at random times in 350 s | 39, 47, 47, 28 | 17, 12, 12, 23 | passed |
| 5 | `f4164ba` | 3/3/3/3 and 14 partitions in 400 s | 87, 95, 97, 81 | 18, 18, 19, 18 | **`fsck` failed**; histories and feeds passed |
| 6 | `f4164ba`, new directories | the first 8 faults of run 4, in 150 s | 14, 15, 14, 11 | 27, 39, 39, 23 | passed |

Passed means no violation, no failed stream, every feed byte right, a clean `fsck`, and no node that exited or logged
an error. The partitions isolate each metadata server in turn, in both directions and in one, which includes the
leader; one domain; the clients from the metadata servers, in both directions and in one; and the metadata servers
from the chunk servers in one direction. Five of the 14 overlap a power loss.

### Run 5: a format changed without its version

`fsck` found 65 to 145 missing chunks in each cluster, all in files of run 4, which had been clean when it ended. Files were
stuck in recovery, and reading them failed with a malformed `LIST_CHUNKS` response. Between the two runs `ff92066` had
renumbered the fields of `AddChunk`, which log entries and images store, and had left both versions at 1. The new servers
replayed the old log without an error, and lost the chunks that it added. Run 6, the same commit on new directories, was clean.

Both formats now have version 2, so such a directory is refused. That change has unit and process tests, and was not run
on these machines. Nothing yet makes a test fail when a stored message changes without its version.

## The test can fail

A fifth cluster ran scratch builds that omit syncs.

| Run | Omitted | Result |
|---|---|---|
| 1 | every file sync of a chunk server | too coarse: the servers refused to start, with a damaged state file or no checkpoint |
| 2 | the sync of a log batch, with cached writes | 1076 chunks missing, and feeds failed their read-back. 76 of the 116 files verified were unreadable, which is `NOT_RECOVERED`; the verification was stopped there, at 5 s per lost file |
| 3 | the sync of a replica file's append | 169 violations, among them `ACKNOWLEDGED_BYTES_LOST`, `LENGTH_NOT_LINEARIZABLE` and `PREFIX_MISMATCH` |
| 4 | the sync of the metadata log | all three logs were lost, and the vote gate elected no leader. The verification was stopped |

## Open observations

- At `f4164ba` writers recovered more slowly. The same first power loss of all chunk servers cost file3 about 10 s in
  run 6 and 6 s in run 4, and so later outages began before the backlog had cleared. The cause was not isolated.
- After a power loss of all servers with one of three metadata servers, or two of five, cut off, flushes resumed only
  after the partition healed. That is the vote gate's documented cost, and gives the worst waits of runs 2 and 5.
- A leader that was cut off in one direction logged the metadata loss warning ("Not serving") seven times, each time less than a
  second before it stepped down. A chunk server had seen the new leader's index. Nothing was lost.

## With TLS, the gateway and operator commands

cached3, file3 and log5 ran with TLS and the settings above. They shared five 2-core metadata machines and four 4-core
failure domains, and each had a 4-core client machine. For 310 s the load was:

- `fault-test load`, and 50 feeds of five 8 KiB flushes per second, with 4 followers and two roll-overs.
- HTTPS uploads, reads and deletes through a gateway, and token creations and revocations. At the end every file was
  read back, the deleted ones after `trash restore --all`, and every token was tried.
- `transfer-leadership` and `rebalance` in a loop. In its last 90 s, log5 also changed between five and three members.

Power was cut on all chunk servers at 35 s, all metadata servers at 80 and 240 s, all servers at 115 and 277 s, and one
domain at 178 s, for 22 s. Five partitions, two of them in one direction, followed each other from 160 to 221 s. The
clients and gateways kept their power.

| Run | Commit | Operations, thousands | Worst flush, s | Acknowledged uploads | Restored files | Result |
|---|---|---|---|---|---|---|
| 7 | `96519ad` | 42, 24, 39 | 29, 39, 20 | 1,544 | 567 | passed |
| 8 | `2f26620` | 29, 43, 29 | 27, 24, 20 | 1,580 | 582 | no violation; two errors were logged |

- In run 8, JRaft logged "Leader stepped down" as an error once, and Netty reported a leaked buffer of a client that the
  load had crashed on purpose.
- The waits include JVM starts of up to 17 s, because up to seven servers started on one machine at once.
- A fourth cluster omitted the sync in `appendDurably`, and its feeds failed in both runs. That control was too coarse:
  its chunk servers refused to restart. It shows that unsynced writes were dropped, but does not exercise the checkers.

[The promise audit](promise-audit.md) repeats these faults on later commits.

## The journal store

The question for separate machines: does the journal store keep every acknowledged byte through power losses, with and without a `journal.directory`? A killed process
keeps its page cache, so one machine cannot show a missing sync. Eight small machines suffice.

Three clusters of c51f3a8a shared three metadata machines and four storage machines, with two chunk servers of each cluster, TLS, journals of 64 MiB and chunks of 4 MiB. For 240 s each ran
`fault-test load --clients 3` and 24 feeds with four flushes per second, followers and two roll-overs. The power failed four times for all chunk servers, once during their start; twice for all servers; once for the metadata servers; and once for one machine.

| Journal | History | Feeds | `fsck` | Worst flush |
|---|---|---|---|---|
| on the disk | no violation in 34,463 operations | 771 MB correct, none failed | clean; 19 of 116 files have an unproven end | 33 s |
| in `journal.directory` | no violation in 38,468 | the same | clean; 16 of 122 | 22 s |
| control: its syncs do nothing | never verified, because 12 files stayed in recovery | the read-back did not end | 201 of 796 chunks missing | |

The control shows that the test detects a missing sync, and that the cluster then reports the loss. The waits are mostly starts: six servers on three cores took 7 to 15 s.
