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
only once. The window after the last fault now holds the same CPU time on every machine: 3 s on 16 cores or more, as
before, and 24 s on two. It does not depend on anything that the cluster does.
