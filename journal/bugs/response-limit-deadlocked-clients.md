# The limit on recorded responses deadlocked a token's clients

**Found by** an independent, model-run test of [that limit](one-token-used-all-sessions.md). Twelve clients with 16,000 pending edits each got no
answer until their timeout, on a healthy cluster. No release had this bug.

**Cause.** Only an applied edit releases responses. A retry repeated its first `lowest_pending_request_id`, so it released nothing and was refused.

**Fix.** Each attempt carries the current id, and a session's lowest pending edit is always admitted. It adds at most one response, because
the next such edit releases it.

**Cost.** A client of an earlier release still repeats the old id, so its edits can time out at the limit.

**Tests.** `MetadataAccessTest.retriedEditCarriesCurrentLowestPendingId` and `NamespaceBudgetTest.limitsTheResponsesThatTheSessionsOfOneTokenKeep`.
