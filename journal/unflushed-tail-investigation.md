# A recovered length that was no flush point

## Problem

Once, at a load average near 50, `WriterFailureTest#pausedWriterLosesLeaseAndSuccessorAppends` saw `recover-lease` print
5,600,007 instead of 4,900,007. `record --flush-bytes=700001` had read 700,000 bytes after its seventh flush and had
then been sent SIGSTOP. The test kept nothing about the writer. If recovery had made those bytes visible, it would be a
torn tail.

## What the number proves

No server can learn the offset 5,600,007 unless the client ends its open batch there. Three calls do that:

| Call | Possible here? |
|---|---|
| `flush` | No. The only caller is the reading thread, at exact multiples of 700,001. |
| reclaiming the memory budget | No. It needs a waiter for the budget, and the one stream held under 6 MB. It also sets no flush point, and recovery takes its length from flush points only. |
| `close` | Yes, after the end of input, a read error or a termination signal. |

So `record` closed the file, which makes the end of its input a flush point. A stopped process closes nothing, so it
either closed the file before the SIGSTOP took effect or was continued afterwards.

## Experiments

All ran on real processes, at a load average of 50 to 65 on 32 cores. A driver repeated the test up to the failed
assertion.

| Experiment | Runs | Result |
|---|---|---|
| unchanged, four at a time on one cluster | 400 | always 4,900,007 |
| unchanged, with driver, nine servers and commands under `strace -f` | 20 | always 4,900,007; no failed `close` or `dup2`, and no SIGTERM, SIGINT or SIGHUP. A deliberate bad `close` does show. |
| SIGTERM, or stdin closed, while stopped | 2 + 2 | 4,900,007 |
| the same, followed by SIGCONT | 2 + 2 | **5,600,007**, and `record` exits with status 0 |

- **A descriptor closed twice.** The trace covers the status probes, which open and close networks and loops in the
  driver. It shows no EBADF, which a double close produces unless the number has been reused. The stale close would also
  have had to fall between the last write to the pipe and the SIGSTOP.
- **SIGHUP to an orphaned process group.** Linux sends it, with SIGCONT, to the whole group, and Maven and the test JVM
  were in that group and finished normally. Under `nohup` they would survive, but so would `record`: its `SigIgn` mask
  inherits SIGHUP, and the JVM then installs no handler.
- **A stray signal.** `kill` accepts the id of any thread and signals its whole process, and the machine's 32,768 ids
  were reused within minutes. The driver met that by itself, see below. The usual way to stop a process that may be
  paused, SIGTERM and then SIGCONT, gives the observed output at any time until the fence. `LocalNode` does that, but
  checks the start time first. `RunningCommand` signalled without a check, though never with both signals.

## Conclusion

It was not a torn tail: only a close produces that length. What triggered the close is unknown. A signal from outside
the test is the only candidate that no evidence speaks against, but none shows it either. With 0 failures in 420 runs,
the rate of an internal cause is below 0.7% at 95% confidence.

## Changes

- `record` reports a signal on stderr, and the test prints the writer's state, pending signals, stdout and stderr. A
  recurrence will tell the end of input, a signal and a stopped writer apart; the last would be a real torn tail.
- `RunningCommand` refuses to signal a process that has exited.
- The driver hung at its end in `Process.onExit`. For a child that is already reaped, the JDK polls whatever has that
  pid now; all four waits were for threads of unrelated JVMs. `CommandRunner` and `ProcessSignals` now use `waitFor`.
