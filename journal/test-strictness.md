# Tests that had become less strict

Independent, model-run readings compared the tests with those of release 0.2.0 (`64df95c`). Most losses came from moving tests to an
embedded cluster, and from the second version of the hedge. No restored test found a new bug. No product code changed, so the only cost is test time.

| Test | What was lost | Now |
|---|---|---|
| `RecoveryDurabilityTest` | The fault of the overlapping replica came 1 s later, after a heartbeat. | `…OnDiskThatFailsBeforeAHeartbeat` has the old schedule. See below. |
| `RestoreTest` | Two tests passed without their fixes, because other fixes hid them. | Two new tests each failed with the fix reverted: `…OnlyTheNewHoldersOfAMovedChunkAreDestroyed` and `…UnreadableAfterTheExtentCheck`. |
| `MountCommandTest` | the exit code and stderr after the copy | restored |
| `MountTest`, `Programs` | the mount's errors, and the programs' timeout and stderr | restored; the mount may report no error at all |
| `MountTest`, `BlockingClientTest`, `MonitoringServerTest` | two of three metadata servers | `EmbeddedCluster` runs three for them |
| `EmbeddedGatewayTestCase` | all loggers but four | No logger may print the token. Only the servers' loggers and Netty's, which the servers share, may print a stack trace. |
| `GatewayProcessTest` | 500 uploads under the launcher's heap limit, a positive `active_requests`, and the count of an upload refused at the limit | restored on the process, to which the test of 500 uploads moved back |
| `ManifestDateTest` | a manifest's 304, which now needs an age of 60 s | `RecipeTest.dateOfOldManifestValidatesIt` runs last in a class that takes that long anyway |
| `PipelineHealthTest` | rules that had moved to `PacketSender` | `HedgeTest`, on the simulator |
| `CloseWindowTest` | sustained closes | `MassCloseTest` has its load, and a test that finished closes release queued ones |

`BrowserAccessTest`, `FfmpegRecordingTest`, `RecipeRunner`, `RecipeTest`, `ReplacedDownloadTest`, `S3Test` and `StuckRecoveryTest` lost no assertion, limit or case.

## What cannot apply any more

- **A recovery without a third holder.** The old schedule holds every read of the second chunk. If the failed disk is the head's, the recovery
  now [waits for a copy](bugs/recovered-suffix-on-two-servers.md), so the old test timed out in the `log` store. The restored test asserts that wait and its alert, accepts two
  holders, and continues unchanged. All its cases fail if a server deletes the replica that a copy has displaced.
- **160 ms without a leader, and 20 ms with a suspect then.** Both are 320 ms by design: false hedges spent the reserves, and a feed then stalled for 77 s
  ([hedged-flush.md](hedged-flush.md)). `HedgeTest` asserts 320 ms for both.
- **120 ms for a flush of 4 MB.** Only the bytes in transit count, at most 2 MiB at 40 MB/s, which gives 132 ms.
- **A reserve that overlaps the late pipeline** no longer waits for that pipeline's probe. The mechanism was deleted with the suspicion of lagging members.
- **The growth and reset of the window of closes.** Only recordings have a window now, and it is fixed.

`HedgeTest` failed for each of five planted mistakes in `PacketSender`, and the new cases of `MassCloseTest` for one each. Both classes also passed with seven other seeds.

## Races in the new tests

An independent, model-run review found three by reading. None had failed in a run. The assertions are the same, and the product did not change.

- `OutagePageTest.gatewayThatStopsDuringItsStartIsNotListed`: a gateway abandons its last heartbeat after 5 s, which here includes its first TLS handshakes.
  The test repeats a slower stop that a member has missed. Every attempt must be a regular stop.
- `MonitoringServerTest`: an election between two requests could hide the leader's series. The test waits for a response from a leader with a complete view.
- `GatewayPauseTest.ownPauseTimesOutNoConnection`: an upload could time out before its first byte, which the test then waited for. That byte now precedes the other connection's handshake.
