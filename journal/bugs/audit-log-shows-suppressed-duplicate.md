# The audit log shows a suppressed duplicate of a command as executed

**Found by** an independent, model-run test on real processes. A delayed `set-members` with three addresses left the group at five, but was the last audit line, with the result `ok`.
In the simulator, the log of a server that is in service ends with its successful decommission. No command is missing, but a reader of the log gets a wrong history.

**Cause.** `AccessFilter` records each attempt with its answer, and a leader [answers a duplicate](delayed-command-removed-new-server.md) with the first result instead of running it. A line has no command id.

**Fix.** The leader marks a repeated answer, and its line has the result `duplicate`. Every line of a command has its `command_id`. Omitting the line instead would hide that a delayed attempt arrived.

An answer now also waits for the sync of its line, which the next second's write used to make. A refusal does not wait, because any token could then keep the disk busy.

**Tests.** `DelayedCommandTest.auditLogDoesNotShowDelayedDecommissionAsExecuted`, `FileAuditLogTest.answersCommandOnlyOnceItsLineIsInTheFile`.
