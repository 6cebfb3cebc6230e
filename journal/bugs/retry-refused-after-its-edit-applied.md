# The retry of an applied edit was refused for lack of space

**Found by** a model-run reading of the leader's admission checks, and reproduced in the simulator.

**Symptom.** A create, `mkdir`, rename or restore took effect, and its reply was lost. If the namespace or the metadata disks were full
by then, the retry got `NO_SPACE`, which tells the client that nothing happened.

**Cause.** Both checks refuse before the log, and only the state machine looked for an earlier attempt.

**Fix.** Neither refuses an edit whose response is recorded, or whose earlier attempt waits at this leader.

**Cost.** While space is short, each such request searches the waiting edits.

**Tests.** `RetriedRequestTest.retryGetsResultOfFirstAttemptAfterSpaceRunsOut` and
`NamespaceBudgetTest.admitsRetryOfTheEditThatFilledTheNamespace`.
