# Black-box runs

Every run of `bin/fault-test local` outside the test suite, failed ones too. All were real processes on loopback, on one
32-core machine with one virtual disk, at a load average of up to 87 from other work. None tested power loss. The runs
preceded the commit of the harness and the launcher; runs 1 and 2 used the servers of 1de7e48, runs 3 and 4 those of
cd7fd8d, and the later ones those of a3f9445.

| Run | Options | Faults | Operations | Result |
|---|---|---|---|---|
| 1 | `--seed 1 --duration 10s --max-fault-duration 4s` | 17 | 32,998 | no violation |
| 2 | `--seed 2 --duration 3m --metadata-servers 5 --concurrent-faults 3` | 46 | 22,053 | no violation |
| 3 | `--seed 3 --duration 3m --concurrent-faults 3 --clients 6` | 40 | not checked | **failed**: no leader for 2 minutes, see below |
| 4 | `--seed 4 --duration 5m --concurrent-faults 2 --max-fault-duration 3s`, faults A | 124 | 87,048 | no violation |
| 5 | as run 3, with the corrected fault | 45 | 37,140 | no violation |
| 6 | `--seed 5 --duration 4m --metadata-servers 5 --concurrent-faults 2 --max-fault-duration 12s` | 39 | 37,270 | no violation |
| 7 | `--seed 6 --duration 4m --concurrent-faults 3 --max-fault-duration 12s`, faults B | 50 | 54,759 | no violation |

Faults A: `kill-leader`, the four chunk server faults, `block-random-links`, `isolate-client`, `partition-halves`.
Faults B: `pause-leader`, the four chunk server faults, `block-random-links`, `isolate-client`.

## Run 3: a mistake in the harness

`kill-metadata-servers` restarted all three servers, and returned when they answered status requests. 21 ms later
`wipe-metadata-server` killed one of them and waited for a leader. The other two had not yet heard from it, so their
vote gates stayed closed, and their status named the missing server. That is the documented cost of the gate with three
servers, and no violation. The fault now first waits until every server has caught up, and fails if one does not. No
limit, workload or check changed.

### Independent check of that change

Verdict: the wait is right, and weakens no check. The promises allow three servers to have no leader while one is down
and another restarts, and the harness itself was keeping the missing server down. The wait has a timeout, so a server
that never catches up still fails the run. It removes one overlap from this harness, damage while other gates are still
closed, which `VoteGateTest` and `DiskFaultTest` cover at the log's level.

The fault as a whole was not strict enough, for a reason older than that change. With the gate mutated to start open
(`--seed 1 --duration 25s --max-fault-duration 4s`, load average near 55), `wipe-metadata-server` failed as it should,
but `roll-back-metadata-server` **passed** two injections. It relied on two sleeps of 1 to 3 s being long enough for an
acknowledged edit, and then for two cold JVMs to elect a leader. The fault now also waits until each server of the
forgetful majority reports a closed gate, and fails if one knows a leader. The same mutant then failed at the first
injection. The real servers passed with three and with five members, on a wipe, a roll-back and a kill each (1,449 and
2,619 operations). Nothing was removed or relaxed.

At `50cf647`, seed 7 ran for 60 s with three concurrent faults: 46 faults, 11,338 operations, no violation.

An extension of the load after the last fault, meant for slow cores, was reverted: an independent check found that it
let a slow recovery pass. `BlackBoxFaultTest` had failed twice with `TOO_FEW_SUCCESSES` on two busy cores before it. On two
idle cores a restart of all nine JVMs takes over 20 s, and a whole run held 433 operations, so several types succeeded
only once. A window that holds the same CPU time on every machine (3 s on 16 cores, 24 s on two) was tried next. The
review below found it less strict, so it was reverted too, as was the change to `ControlPlaneTest`.

`BlackBoxFaultTest` then failed again on two cores, with 4 renames tried in 108 s. A warm-up alone was judged less strict,
because its successes would satisfy the check whatever happened after the faults. `ProgressCheck` was judged as strict for
every promise: before the first fault and after the last, the same clients must complete a new edit within 30 s, which is
P6's bound, and every type within 60 s. Runs that recover in 3 to 33 s now pass, and repair gains the check's duration. Runs
whose clients never recover now fail. `ControlPlaneTest` can still fail on an overloaded machine.

## With access control, the trash and operator procedures

An independent check, designed from the manuals. The runs shared 16 cores with other work, at a load average of 12 to 121.

| Promise | Checked from the clients' record by |
|---|---|
| P1 to P5, and self-healing to closed files with three replicas | every run below, and [the power loss runs](power-loss.md) |
| transfers, membership changes, decommissioning and rebalancing work under live load, and can be repeated if interrupted | the faults `transfer-leadership`, `set-members` and `rebalance` |
| a server with an old or empty disk does not vote early | the wipe and roll-back faults |
| HTTP 201 means durable; a `PUT` never replaces; a deleted file stays deleted, and is restored whole | the power loss runs |
| tokens and revocations are durable and act at once; prefixes are whole components; `write` lacks `read` | the power loss runs |
| not checked here | P6's 30 s and complete view, P7, the expiry of retention, trash and grants, backups, certificate renewal, frame boundaries, resource limits |

All runs had `--concurrent-faults 3`, and a `--duration` of 2 to 6 minutes.

| Seed | Commit | Metadata servers | TLS | Fault types | Faults | Operations | Result |
|---|---|---|---|---|---|---|---|
| 11 | `96519ad` | 3 | yes | the earlier 17 | 28 | 7,561 | no violation |
| 12 | `96519ad` | 5 | no | the earlier 17 | 30 | 9,247 | no violation |
| 13 | `ac5e772` | 3 | yes | C | 8 | not verified | **failed**: a sole member refused to start |
| 14 | `ac5e772` | 5 | no | D | 32 | 40,446 | no violation |
| 13 | `2f26620` | 3 | yes | C, corrected | 47 | 85,366 | no violation |
| 15 | `dac115a` | 5 | yes | all | 32 | 27,141 | no violation |
| 16 | `dac115a` | 3 | no | E, at most 4 s each | 56 | 59,805 | no violation |
| 21 | `57e23fa` | 3 | yes | all | 41 | 36,506 | no violation |
| 22 | `57e23fa` | 5 | no | all | 44 | 45,726 | no violation |
| 23 | `57e23fa` | 5 | yes | all | 31 | 24,568 | no violation |
| 24 | `57e23fa` | 3 | no | all | 41 | 35,560 | no violation |
| 25 | `8b236c6` | 3 | yes | all | 44 | 56,639 | no violation |
| 26 | `8b236c6` | 5 | no | all | 46 | 30,737 | no violation |
| 27 | `1640975` | 5 | yes | all | 25 | 23,819 | no violation |

C, D and E have the three operator faults. C adds `kill-chunk-servers`, `isolate-leader` and `block-random-links`. D adds
`wipe-chunk-server`, `roll-back-metadata-server`, `partition-halves` and `isolate-leader-one-way`. E adds
`roll-back-chunk-server`, `partition-halves`, `isolate-leader-from-followers` and `block-random-links`.

### Seed 13: a group of one did not restart

The group had shrunk from three members to one, whose file still listed three. After a kill it refused to start, so there
was no leader. The refusal is a deliberate guard against a directory from before the group grew, but the manual said to
edit the files last. The manual and the fault now edit that file first; the server's guard stayed. The recorded part of
the history had no wrong answer. The refused start had already elected itself in a new term, because the guard runs after
Raft starts.

In seed 16, one of the `rebalance` fault's commands failed once with "not the leader". Those commands do not retry.

### Review of changed tests, `ec95d63` to `57e23fa`

| Change | Verdict |
|---|---|
| `CompleteViewChecker`, in `50cf647` | **Not as strict.** The exemption was needed, but also held if the wiped server's own hello arrived last, or if its successor had never reported the chunk. `096790f` requires both the newest storage id and its report. On `50cf647`, seeds 251369 and 280296 fail with the original check and pass with the narrowed one. The three planted complete-view mistakes are still caught |
| `FINAL_GAP` | The same on 9 cores or more. **Not as strict** below: 6 to 48 s in place of 3 s makes `TOO_FEW_SUCCESSES` easier, and gives recovery that much more than its 2 minutes. No safety check is affected. Neither version required a write after the last fault; `57e23fa` does |
| `WriterTest`, many reserves | lost the 5 s between the crash and the pause. Both timings now run |
| `ReaderActor` | accepted `NOT_FOUND` at any time after a delete and a restore. `57e23fa` limits that to the current step |
| `ControlPlaneTest`, restarted server | **slightly weaker**: it no longer covers a call made before gRPC publishes its back-off state |
| `WaitRecorderTest` | expects 100 ms in place of 200 ms: a fault is no longer charged for waiting after the next one begins. Earlier per-fault figures are not strictly comparable |
| `NamespaceActor`, `RandomEdits`, `RandomizedRun` | new operations dilute the old ones, and every seed runs a different scenario |
| `SharedCluster` | the Hadoop tests use TLS in place of plaintext |
| permanent deletes in eight test classes, `MetadataRefillTest`, `OperatorDecisionTest`, `ModuleBoundaryTest` | as strict as before, for the new behavior and modules |

## A fourth location after a slow creation

`AdminCommandTest` killed a chunk's first location, and once `fsck` still found three replicas. A throwaway test paused all
four chunk servers during a write. With pauses of 600 to 1,950 ms, 9 of 10 files had four locations directly after their
close, and three 1.5 s later. The creation had timed out, and its retry left an empty replica with the same chunk id and
version. The log keeps no pipeline id after a seal, so the leader offers that replica until its server has answered the seal.
Readers skip it. Storing the id would cost 8 of 17 bytes per chunk, and hiding all unsealed replicas would delay every read
after a close. So the API documents the fourth location, and the tests' `findReplicaServers` waits until it is gone. The
failed run left no log, so this cause is inferred.

## Review of changed tests after `57e23fa`

An independent check, made from the tests and the manuals.

| Change | Verdict |
|---|---|
| `findReplicaServers` waits, `4b4bbdf` | As strict for the seven calls that only choose servers. **Weaker** in `RecordingThroughFaultsTest`, which asserts three locations without the dead server: a fourth one, even that server, passed if it went within 3 minutes. That test lists the locations without a wait again |
| the checker accepts entries without an id, `6ca9076` | **Slightly weaker**: Hadoop and HTTP report no ids and were recorded with 0, so a wrong 0 from the Java client passed too. They now have a separate value. Its other changes add checks, or affect only the new clients |
| `BlackBoxFaultTest` gains four loads, `3239288` | The Java workers keep their seeds. **Slightly weaker**: a failed restore from the trash could satisfy the expected `FILE_LOST`. It must come from a final read again |
| `MetadataRefillTest`, image version 4, `3ab7bd7` | **Slightly weaker**: the flipped bit now gave a newer version, and no test refused an older image. It tries both |
| `StoredClusterTest` resumes tokens, `b11288d` | As strict: both cases keep all three assertions on the stored token. The case without a restore does not resume, so it also fails on a needless suspension |
| three `GatewayHttpTest` rows send `Content-Length`, `fc51cd0` | As strict: they still expect 409 for an empty body, and a new row expects 411 without the header |
| `ModuleBoundaryTest` exempts `StreamLoopPool`, `76cef82` | As strict for every class that it covered. The class is new, and only two exempt classes name it. The simulator does not run it, so it depends on the tests with real threads |
| `TestMember` keeps the boot id in a dropped request, `8de65a1` | As strict, but both versions were too weak: a request that should have no effect told its receiver of a restart, which `RolledBackMemberTest` means to hide from the leader. Sending no message (`160f4e7`) weakened `ReplicationTest`, because the transport error also suppresses the next heartbeats. A dropped request now repeats the boot id that its receiver last got |
| `StalledDiskWriterTest`, `LargeClusterWriterTest`, `ReaderTest` and `AdminCommandTest`, up to `00a8a3c` | As strict: new cases and assertions, and an extracted method with the same limits |
| `LocationTableTest`, `ImageDownloadTest`, `BackupRestoreTest` and two planted mistakes, up to `edf23c7` | As strict: new cases and assertions, and renamed calls with the same expectations |
| modules build in parallel, `7c57554` | As strict: no test is skipped and no timeout changed |
| `OperatorDecisionTest`, `399346c` | Stricter: it keeps every assertion, and adds a refused token and the `tokens_suspended` alert |
| `ReplacedDownloadTest`, `1f54571` | Stricter, by reading only. The old case keeps its cluster, steps, 3 s delay and both assertions. The new case refuses any status but 200 and 404 during 100 replacements. It checks no body, would accept only 404s, and reaches the race by timing |
| `TestMember` repeats the last boot id, `4a0943a` | As strict as all three earlier versions, by reading only. No assertion, timeout or predicate changed. A dropped request still has no body and hides a restart, and no longer causes the transport error that weakened `ReplicationTest`. The id is the last one sent, not received, or the current one if none was sent; the restart in `RolledBackMemberTest` stays hidden either way. The commit came from the audit's clone; a later session, which did not write it, made this review |
