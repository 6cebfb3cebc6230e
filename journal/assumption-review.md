# Review of assumptions about libraries and the kernel

The simulator replaces every library with a model, so it cannot find a wrong belief about one. This review listed those
beliefs and compared each with its source. Sources at the versions in use: JRaft 1.4.1, `grpc-api` 1.85.1,
`netty-transport` 4.2.21, and the test suites of Hadoop 3.5.0. Linux and the rest of gRPC and Netty were read at other
versions. Jetty 12.1.15 was only tested.

## Faults

Each row but the quorum filter's had a test that failed before its fix. Six of the seven in Raft need a membership
change. The [earlier review](durability-review.md) had accepted the first two assumptions for a fixed membership.

| Assumption | Where | Source checked | Verdict | Fix |
|---|---|---|---|---|
| Every election sends a request that the vote gate can drop | `PeerTransport` | `NodeImpl.init`, `preVote` | **Two leaders.** A wiped member that was once the only one, as after every restore, loads an image with that membership. If the leader falls silent or it restarts then, it elects itself on old state | Its own vote passes the gate, in `TermFile` |
| ReadIndex confirms with a quorum | `RaftEditLog` | `NodeImpl.readLeader` | **Stale reads.** During a change it asks only the new members, and counts a leader that is not among them | `MemberNode` refuses until the change ends; the client retries |
| ReadIndex counts each response once | `GrpcRpcFactory` | `ReadIndexHeartbeatResponseClosure`, `AbstractClientService` | **Stale reads.** The peers' threads share one response field, so an acceptance can overwrite a rejection. Two of five members confirmed round 234 of the test | One thread runs all heartbeat callbacks |
| A member starts with only its image committed | `RaftMember` | `NodeImpl.initBallotBox` | With an uncommitted change to one member it is the whole log. After a truncation the member applies nothing | `MemberNode` resets the index |
| A follower's election timer runs | `ElectionWatchdog` | `NodeImpl.stepDown` | Not if it started as a learner. After one lost pre-vote the group can stay without a leader | `MemberNode` starts it |
| A membership change ends | `GroupAdministrator` | `ConfigurationCtx.addNewPeers`, `Replicator.notifyOnCaughtUp` | Not in an idle group, if the new member answers before JRaft waits for it. `MembershipTest` hung once, on two busy cores; `CatchUpRaceTest` forces the race | An empty entry per election timeout |
| Every acknowledgement can complete a majority | `QuorumFilter` | `Replicator.onAppendEntriesReturned` | A learner's cannot, so waiting for a dead one needlessly deposed the leader | Only members are awaited |
| A request's body is all that the peer sends | `UploadHandler` | Jetty, by test | **201 for an empty file** without `Content-Length` or chunking. `Transfer-Encoding: gzip, chunked` is accepted too | 411 and 501 |
| A path that exists in one step exists in the next | `LeaseFsFileSystem` | A fault history, then a test | `mkdir`, `rename` and `create` with `APPEND` failed during a deletion, although both orders succeed | They repeat the first step |

A refused self-vote still raises the member's term, which costs the others an election when they return. An election
priority of 0 would avoid that, but `init` and `TimeoutNow` ignore it, so it cannot replace the check.

## Assumptions that hold

| Assumption | Where | Source checked | Verdict |
|---|---|---|---|
| One thread modifies the log | `SegmentLog` | `LogManagerImpl` | Holds. JRaft mutates the last entry's id in a truncation, after our cache has dropped it |
| No acknowledgement follows a failed sync | `SegmentLog`, `TermFile` | `StableClosureEventHandler`, `stepDown` | Holds **only because `onFatalError` halts on the calling thread**. JRaft would acknowledge a duplicate append, and ignores a failed term write |
| `EBUSY` means not appended; a task of another term is refused | `RaftEditLog` | `executeApplyingTasks` | Holds |
| A leader's start follows its earlier entries, and precedes its stop | `StateMachineBridge` | `ConfigurationChangeDone`, `FSMCallerImpl` | Holds |
| An image is renamed and synced before the purge | `ImageStore` | `LocalSnapshotStorage.close`, `Utils.atomicMoveFile` | Holds |
| Concurrent changes cannot promote a learner | `GroupAdministrator` | `unsafeRegisterConfChange` | Holds: one is refused |
| No thread that writes the term is interrupted | `TermFile` | `DefaultTimer`, `Replicator` | Holds |
| `request` is thread-safe; the other call methods need one thread | `ControlConnection` | `ClientCall`, `ServerCall` | Holds |
| One channel serves any number of unary calls | `PeerChannel` | `NettyClientHandler.createStream` | At the end of the stream ids calls fail and the socket is replaced. JRaft repeats them |
| `onReady` follows our threshold; every call's context ends | `ControlConnection`, `ClientConnectionLimit` | `AbstractStream`, `ServerCallImpl` | Holds |
| A 10 s keepalive is permitted; cancelled calls are not limited; the authority is verified | `ControlPlane` | `KeepAliveManager`, `NettyServerBuilder`, `ProtocolNegotiators` | Holds |
| A read appends to the allocator's buffer, and releases one reference | `ReceiveBuffer` | `AbstractEpollStreamChannel` | Holds |
| A region of a truncated file fails its write; queued TLS bytes count against writability, and regions do not | `MappedRange`, `DataPlane` | `writeDefaultFileRegion`, `AbstractCoalescingBufferQueue`, `DefaultMessageSizeEstimator` | Holds |
| A socket's handlers follow it to another loop | `DataHandshakeHandler` | `AbstractChannel.register` | Holds: the cached executors are cleared |
| Netty identifies a loop's thread only by `inEventLoop(Thread)` | `LendableLoop` | `EventExecutor.isExecutorThread` | Holds for the I/O handlers. Netty does not promise it, so an upgrade must check it again |
| Rename, delete, create, append and positioned and vectored reads meet the specification | `hadoop` | Four more suites, 258 tests | Holds. Three tests need permissions, and one needs Jetty 9. Three of the suites now always run |
| `fdatasync` covers the file size; a name needs its directory's sync | both stores, `DurableFiles` | fsync(2) | Holds |
| A sync error is reported once | `DiskFile.appendDurably`, `LogSegment` | `vfs.rst` | Holds: the file is cut and not appended to again |
| Cached reads see direct writes | `UncachedFile`, `MappedFiles` | `generic_file_direct_write` | Holds **only while writes extend the file**. Invalidation after read-ahead is best-effort, so segments must not be presized or reused |
| `mincore` reports a truncated range as absent | `MappedFiles` | `mm/mincore.c` | Holds for a file that the process owns or may write |

## Later fixes

| Assumption | Source checked | Verdict | Fix |
|---|---|---|---|
| A server outside the logged membership needs no channel | `RaftMember.refreshMembership` | Every election logs a membership. Closing all other channels then failed the probe or the image installation of a server that was being added | `5986514` closes only the channels of removed members |
| A cancelled image download has ended | `LocalSnapshotCopier.cancel`, `join` | Its thread goes on, and may delete its successor's temporary directory | `JoinableCopier.join` waits for the thread, and JRaft admits no successor before that |
| Only the kernel reads a mapping | `DataConnection.writePayload` | TLS reads it too. An eviction after `mincore` and then a read error would crash the server. Not reproduced | Under TLS the loop copies cached ranges with `pread`, and an error falls back to the disk task. The copy's cost was not measured. Using the disk task always would queue cached reads behind the disk |
| JRaft's timers are monotonic | `Replicator.startHeartbeatTimer`, `block` | A backward step of the wall clock between two readings delays one follower's heartbeat or retry by that step. Not reproduced | `BoundedTimerFactory` limits a delay to 1 s, the longest intended one. That exceeds the election timeout, so a step can still cost an election |

## Mismatches that were left

None can return a wrong answer. They come from reading, and were not reproduced.

| Assumption | Where | Source checked | Verdict |
|---|---|---|---|
| Nobody else reads a deleted image | `ObsoleteFile` | Its own code | A `cp` or `tar` that still has it open gets a truncated copy, which fails its verification |
