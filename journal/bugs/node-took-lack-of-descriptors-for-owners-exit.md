# A node of a temporary cluster exited silently without free file descriptors

**Found by** an independent, model-run test of the servers. Earlier runs had shown such exits without a cause.

**Cause.** With `LEASEFS_OWNER_PID`, a node waited for `ProcessHandle.onExit`. For a process that is no child, the JDK opens `/proc/PID/stat`, and takes any failure for an exit.

**Fix.** The owner has exited only if its directory in `/proc` is missing, which needs no descriptor, or if its pid belongs to another process.

**Test.** `OwnerProcessTest`.
