# Design review

**Problem.** The code was written module by module, and most of it had never been read as a whole. This review, by a model,
followed one flush and one lease recovery, and then searched the rest.

## Method

| Step | Result |
|---|---|
| Read the flush path, from `LeaseFsOutputStream` through `LogWriter` to the seal, and the recovery path, from `LeaseClock` to `FileEditor.finishRecovery` | no protocol fault; the splits below |
| Read `cli`, `gateway`, `http`, `monitoring`, `metadata` without Raft and images, four fifths of `benchmarks`, half of the simulator, and most cluster fixtures | three bugs, and most duplicates |
| Read the product and harness code that was added during the review | a fourth bug, and stale comments |
| In a second pass, read the transport, the Raft package and the client's read path | a fifth bug, a repeated warning and three duplicates; no unused setting or dead class |
| Search for equal or same-shape runs of 6 lines | 324 pairs, of which 313 matched by shape alone. The 120 largest were nearly all constructors, options and protobuf fields |
| Search for equal runs of 38 tokens, without constructors and field lists | 27 pairs, of which 5 were worth merging |
| Count the uses of each method name, constant and protobuf field | one unused test constant. A name count misses an unused method whose name another class uses |
| List every word of every identifier, and the first word of every method | the renames below |
| List the methods above 44 lines | 9 outside the tests; 4 were split |

The wrong guess was that the searches would find most duplicates. They found 5, and reading found about 20, because logic
that is written twice is rarely written with the same tokens. The other half of the simulator and the test bodies
were only searched.

## Bugs

| Bug | Fix |
|---|---|
| A restored leader that waited for its chunk servers refused every request, but `/health/ready` answered 200 | `restore_waits_for_servers` makes it not ready (`RestoreReadinessTest`) |
| `bench leases --gateway` cast its store to the wrong class; `edits` and `namespace` failed only after creating their directory | a usage error (`BenchmarkCommandTest`) |
| `bench leases` waited for killed children with `Process.onExit`, which can wait for another process with the same pid | `waitFor`, as in the local cluster. It has no test, because it needs a reused pid |
| New code shrank a replaced image in steps, and checked for other hard links only before the new image was written. A `cp -al` in between got a truncated copy | the descriptor's link count is read just before (`ObsoleteFileTest`). A second link of our own would also work, but a crash would leave it behind |
| A reader's deadline did nothing while its first chunk list was outstanding, because the metadata call has the better message. Pauses of the client advance the two timeouts unequally, so the list could still arrive, and `open` then waited for a seal without any timeout | a list that arrives late is evaluated once, and the operation then times out (`ReaderTest`) |
| A member behind the vote gate logged a failed pre-vote five times a second | `RepeatedWarningFilter` passes each distinct warning of JRaft's node once a minute. Answering the pre-vote locally with a refusal would silence only this case, and not that of an unreachable peer or a removed member. Raising the logger's level would hide every election warning |

`forgottenAcknowledgementDoesNotCompleteMajority` timed out once on a busy machine. The fixture emptied a dropped request, boot id
included, so its receiver reported a restart. By the log, `QuorumFilter` then withheld the acknowledgement that the test took
as counted, and the entry rightly waited on two of five members. The failure was not reproduced. Keeping the boot id
was the first fix, but that revealed the very restart that the test hides, so a dropped request now sends no message.

A wrong suspicion: `OpenChunkWatch` keeps its first grant for as long as the chunk is open. A query accepts a grant of any age.

Reading the later changes beside JRaft's source found two wrong assumptions, both fixed with those changes. `getLeaderId` returns
null, not an empty id, and `snapshot` reports success without saving if no entry follows the stored image.

## Changes

| Finding | Now |
|---|---|
| `ChunkReconciler` also counted unknown replicas and planned copies | `UnknownReplicas`, `CopyPlanner` |
| `ChunkWriter` also probed late pipelines | `PipelineMonitor` |
| `Namespace` also loaded and checked images | `NamespaceLoader` |
| `AsyncClient` also resolved the lengths of open files | `StatusReader` |
| Repair and recovery each had a queue that drains in bounded steps, and each built fence commands | `WorkQueue`, `CommandSender.addFence` |
| Both kinds of server defined the order of terms and log positions | `LogOrders` |
| Read barriers were batched twice: by the leader's `ReadBatcher`, and again in the Raft package, which never saw more than one per term | `ReadIndexRound` keeps only the timeout |
| Two classes each had reflective field writes and method calls into JRaft | `RaftInternals` |
| The vote gate built its own alerts | `Alerts` |
| Seven classes wrapped `CRC32C` | `Crc32c`. Three test classes compute it by themselves |
| Seven places defined a server in service | `isInService` |
| A chunk server parsed its file four times, a metadata server three times and a gateway twice | once |
| Durable rename, recursive delete, `--json` fields, a required `--config`, the measurement of a benchmark, and five pieces of test set-up stood two to four times | once each |
| Census, survey, duties, forgetful, victim, verdict, impostor, disturb | `SealedChunkState`, `GroupStatus`, `OverviewCollector`, `RolledBackMemberTest` and other technical terms |

## Left, and why

| Finding | Reason |
|---|---|
| `close`, `start`, `stop`, `kill`, `write`, `flush` and the like have no noun | The receiver is the noun, as in the JDK |
| `ChunkWriter`, `ReplicaManager`, `AsyncClient`, `LeaseFsFileSystem` and `SimulatedLogMember` exceed 400 lines | The first two are one state machine each. The others implement one wide interface |
| `MetadataState.applyEdit` and three more methods have about 45 lines | Each is one exhaustive `switch`. The fifth, `ChunkServer.createServices`, only connects objects |
| `MetadataProbe` resembles the client's `DirectCall` | It returns failures as responses, and shortens its timeouts once a majority has answered |
| `PipelinePool` and `ReadPool` each keep one connection per address, and `Sockets` and `Addresses` each check `host:port` | The shared part is one library call in both cases |
| The client has two pause-tolerant timers, `Deadline` and `CappedStopwatch` | The first owns a timer. The second is read from a tick that serves many calls |
| A follower can forward a read barrier to the leader, although only leaders serve reads | JRaft does that for a deposed leader, and the Raft tests read every member's state through it |
| `BlockingCalls` has its own uninterruptible wait | NullAway takes the result of Guava's as nullable |
| Four rate limits add a cost to a "charged until" time | Each is one or two lines, on three different clocks |
| The `with` methods of `ClientConfig`, `FileInode` and `ClusterOptions` repeat every component | Java has no derived record creation, and a builder would be longer |
| The simulator's namespace model repeats the namespace's rules | It is the specification, and must not share code with what it checks |
| The leader limits repair to 50 MB/s per server, so a `copy.rate` above that does not speed it up | A lower value still protects one slow server. The setting's page now says so. No setting was unused |
| Another process that still reads a replaced image sees it shrink | That cannot be detected. Its copy fails the image's verification, and `admin backup` is the supported copy |

## The manual

A script checked every link and anchor, and looked up the option, setting, class and test names in the source. It found one
dead anchor. Reading found the values that later changes had outdated: the share of an image that sets the next threshold,
and the memory per chunk in the sizing rule.

The second pass read every page but `performance.md` and `guarantees.md`. It found one wrong module dependency and two incomplete
command descriptions, and no dead link or unknown option. The examples were not run.
