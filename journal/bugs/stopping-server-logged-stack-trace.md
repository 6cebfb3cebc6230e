# A stopping metadata server logged a stack trace

**Found by** two failures of `BackupRestoreTest` on a busy machine. A server that refused to start printed a `RejectedExecutionException` before its error.

**Cause.** A server closes its network before its loops, so a loop can close a gRPC call whose threads have ended. `ControlServerConnection` handles the
exception, but Netty also logs one when it cannot notify the write's listener, and gRPC when it cannot send a message.

**Fix.** The commands drop each `RejectedExecutionException` that those two libraries log. Turning off Netty's logger alone had left gRPC's.

**Cost.** None.

**Test.** `BackupRestoreTest` refuses the stack trace. `TerminatedLoopFilterTest` checks the filter. No test forces the race.
