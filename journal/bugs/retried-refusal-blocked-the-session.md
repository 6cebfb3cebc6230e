# A refusal that was retried across a failover blocked its client

**Found by** an independent, model-run test with a history check, on real processes.

**Symptom.** A creation beyond a quota was in flight when the leader changed. It ended with `OUTCOME_UNKNOWN` after 60 s, and was retried forever. 16,380 edits later, all edits of that client blocked.

**Cause.** A leader's `NO_SPACE` refuses one attempt, so the client distrusted it on any retry. But a quota's `NO_SPACE` is the recorded result, which never changes. The pending request pinned the
session's window. A full namespace or metadata disk did the same for as long as it was full.

**Fix.** The leader marks a recorded `NO_SPACE`, which the client takes as final. When it refuses a retry on its own, it logs that refusal as the result of the request id, unless an attempt has been
applied. The next retry gets it, and a delayed first attempt cannot take effect.

**Cost.** One log entry per refused retry, from log version 9. A client of release 0.4.0 still retries forever.

**Tests.** `RetriedRequestTest.refusalOfRetryIsFinal` and `delayedFirstAttemptGetsTheFinalRefusalOfItsRetry`.
