# The audit log shows a suppressed duplicate of a command as executed

**Found by** an independent, model-run test on real processes. A delayed `set-members` with three addresses left the group at five, but was the last audit line, with the result `ok`.
In the simulator, the log of a server that is in service ends with its successful decommission. No command is missing, but a reader of the log gets a wrong history.

**Cause.** `AccessFilter` records each attempt with its answer, and a leader [answers a duplicate](delayed-command-removed-new-server.md) with the first result instead of running it. A line has no command id.

**Still open.** No fix was attempted. The leader would have to tell the auditor that an answer is repeated.

**Test.** `DelayedCommandTest.auditLogDoesNotShowDelayedDecommissionAsExecuted`, an expected failure.
