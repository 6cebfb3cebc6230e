# Four tests that had failed once

**Found by** runs on busy machines. A model-run review traced each to its cause.

| Test | Cause | Fix |
|---|---|---|
| `ControlPlaneTest.sharedChannelReachesRestartedServerAtFirstCall` | gRPC fails a call before it publishes its back-off state, so the next call could miss the reset | `ReconnectingChannel` replaces a channel after any failed call. The test's port is also [reserved](test-groups-shared-ports.md) now |
| `MembershipTest` hung | JRaft notices that an added member is current only at the response to an append, and an idle group may send none | `GroupAdministrator` appends an empty entry per election timeout |
| `ImageLifecycleTest` hung in a close | JRaft ends its count of an image job after it sends the response, and that threw on a closed network | `MemberService` drops such a response. An exception in [a download's thread](raft-storage-windows.md) had the same effect |
| `forgottenAcknowledgementDoesNotCompleteMajority` timed out | The fixture emptied a dropped request, so its receiver saw a restart, and `QuorumFilter` rightly withheld an acknowledgement | A dropped request sends no message |

The causes come from reading this code and JRaft's. No test forces the first three races.
