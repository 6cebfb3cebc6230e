# A delayed `remove_server_name` removed a new server of that name

**Found by** reading, in a model-run review, and then reproduced on real processes. A proxy held a Java client's `runAdminCommand`, whose retry removed the server. A new server took the name, and was stopped. The proxy then delivered
the first attempt, which removed the new server. It restarted with no replica. In the simulator, a delayed decommission also undid a recommission.

**Cause.** A command belongs to no session, and names its target by a name or path that can be reused.

**Fix.** The client sends a random `command_id` with all attempts. A leader keeps its final answers to the last 10,000 ids of its term, and repeats the answer instead of the command. That covers
`accept-data-loss`, `delete-unknown-replicas` and `maintenance` too, for which no loss was reproduced. At first the `leasefs` command sent no id, because a server closes a connection that has no request after 10 s. An independent, model-run test
then repeated `maintenance start` with a delay of 6 s, so its retries have one too.

**Cost.** One field in the request, which older servers ignore. The audit log lists the duplicate too, with the first answer.

**Tests.** `DelayedCommandTest`, and `DistantMemberTest.retriesOfACommandHaveItsId`.

## A later term, and the commands of the group

**Found by** reading. A duplicate still acted if its connection survived until its server led in a later term, which has an empty table. `set-members` and
`transfer-leadership` did not reach the table at all, which an independent, model-run test of the operator's tools then showed on real processes: a delayed `set-members` shrank a group again.

**Fix.** Each attempt names the leader's term, which the Java client learns from the answer to its ping or from the announcement of an election, and the `leasefs`
command from the status. A leader of another term refuses it with `NOT_LEADER`. A caller that still waits then repeats it with the new term. The two commands use the table.

**Cost.** One field in the request and one in the answer to a ping, which older releases ignore, so the check needs both sides upgraded. An idle client whose leader was elected again needs two more
round trips for its next command.

**Limit.** If a leader runs a command and fails before it answers, the next one runs the retry too. Both happen before the call returns.

**Tests.** `DelayedCommandTest.delayedRemovalKeepsNewServerAfterLeaderChanges`, `delayedGroupCommandsDoNotReachTheLog` and `commandHasTermOfAnnouncedElection`.
The second fails without the table for either command, and without the leader's check of the term. The third fails if the announcement or the client omits the term.
