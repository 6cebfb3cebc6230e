# Does a read of an open file fail while its head is down?

**Raised by** reading the guarantees, which let such a read wait and then fail. **Not reproduced** with one failed server.

On real processes, with four chunk servers and default settings, one server was killed or paused. The gateway then downloaded every open file whose head it was.
All 26 downloads succeeded with every flush that had completed before the fault.

| Writer | SIGKILL | SIGSTOP |
|---|---|---|
| flushes five times per second | 1.8 s | 1.8 s |
| idle | 1.8 s | 4.3 s |
| killed at the same time | 31 s | 31 s |

Only the head knows whether the last flush was committed, so a reader waits until the writer or the lease recovery has sealed the chunk. A dead writer's
lease expires first. An `operation.timeout` below the lease timeout would make that read fail. `getStatus` and Hadoop listings use the same rule, and were not timed separately.
