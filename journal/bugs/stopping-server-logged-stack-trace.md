# A stopping metadata server logged a stack trace

**Found by** one failure of `BackupRestoreTest` on a busy machine. A server that refused to start printed a `RejectedExecutionException` before its error.

**Cause.** A server closes its network before its loops, so a loop can close a gRPC call whose threads have ended. `ControlServerConnection` handles the
exception, but Netty also logs one when it cannot notify the write's listener.

**Fix.** The commands turn off Netty's logger for that one event, which needs an event loop that has already stopped.

**Cost.** None.

**Test.** `BackupRestoreTest` refuses the stack trace. `LoggingConfiguratorTest` forces Netty's event, without a server.
