# A node outlived an owner process that was a zombie

**Found by** an independent, model-run test of the operator's tools. The process in `LEASEFS_OWNER_PID` was killed and not reaped, and the node kept running.

**Cause.** `ProcessHandle` finds a zombie. Only the pid files of a local cluster read the process's state.

**Fix.** Both use `ProcessStat`. A state that cannot be read is still no exit.

**Cost.** One more read of `/proc` every 500 ms, only with that variable.

**Test.** `OwnerProcessTest.detectsExitOfProcessThatIsNotReaped`.
