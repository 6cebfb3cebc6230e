# `recoverLease` failed with `TIMEOUT` after it had fenced the writer

**Found by** an independent, model-run test with a history check, on real processes.

**Symptom.** With two chunk servers paused, a standby got `TIMEOUT`, which promises no effect. The writer's next flush got `LEASE_LOST`.

**Cause.** The operation has several steps, and passed on the timeout of a later one. `startLeaseRecovery` and `emptyTrash` did the same.

**Fix.** A timeout after the first effect is `OUTCOME_UNKNOWN`, with a message that names the effect.

**Cost.** A program that repeats `recoverLease` only after `TIMEOUT` must also do so after `OutcomeUnknownException`.

**Tests.** `StalledOperationTest`, for `recoverLease`.
