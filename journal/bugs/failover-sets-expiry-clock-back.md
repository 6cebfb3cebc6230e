# A failover of an idle cluster set the expiry clock back without bound

**Found by** an independent, model-run test of retention: a file expired 110 s late, where the manual allows a minute per failover.

**Cause.** An idle leader logged the clock only if a policy or a trash entry existed. But a file's age counts before it gets a policy.

**Fix.** It logs the clock whenever a file exists, also while expiry is suspended. That costs an idle cluster one entry per minute.

**Test.** `RetentionTest.ageFromBeforeThePolicySurvivesFailoverOfIdleCluster` failed before.
