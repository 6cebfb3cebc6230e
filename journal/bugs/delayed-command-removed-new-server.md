# A delayed `remove_server_name` removed a new server of that name

**Found by** reading, in a model-run review, and then reproduced on real processes. A proxy held a Java client's `runAdminCommand`, whose retry removed the server. A new server took the name, and was stopped. The proxy then delivered
the first attempt, which removed the new server. It restarted with no replica. In the simulator, a delayed decommission also undid a recommission.

**Cause.** A command belongs to no session, and names its target by a name or path that can be reused.

**Fix.** The client sends a random `command_id` with all attempts. A leader keeps its final answers to the last 10,000 ids of its term, and repeats the answer instead of the command. That covers
`accept-data-loss`, `delete-unknown-replicas` and `maintenance` too, for which no loss was reproduced. At first the `leasefs` command sent no id, because a server closes a connection that has no request after 10 s. An independent, model-run test
then repeated `maintenance start` with a delay of 6 s, so its retries have one too.

**Cost.** One field in the request, which older servers ignore. The audit log lists the duplicate too, with the first answer.

**Open.** A duplicate still acts if its connection survives until its server leads in a later term. A fix would have the client learn the term in a first round trip, and the leader refuse a command
of another term. That was not attempted. By reading, `set-members` and `transfer-leadership` do not reach that table, so a duplicate of theirs can act in the same term.

**Tests.** `DelayedCommandTest`, in which `delayedRemovalKeepsNewServerAfterLeaderChanges` is an expected failure. `DistantMemberTest.retriesOfACommandHaveItsId`.
