# Cancelling a socket's handshake timer could throw while its network closed

**Found by** a full CI run on a loaded machine, in which `NameServiceOutageTest.connectsOverTlsToKnownHost` saw an uncaught exception from `PendingSocket.handlerRemoved`. The report omits its cause.

**Cause,** by reading. A data socket moves to another loop after its handshake, but its timer stays on the accepting loop. A cancellation from another thread submits a task to that loop.
If the loop shuts down between the cancellation and that task, it rejects the task.

**Fix.** That rejection is ignored, because a loop that has shut down runs no timer. It happens only while a node closes.

**Cost.** None.

**Test.** `HandshakeTimerTest` cancels the timer while the accepting loop rejects tasks. Without the fix it gets the exception from `handlerRemoved`.
