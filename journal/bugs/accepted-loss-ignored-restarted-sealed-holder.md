# `accept-data-loss` ignored the sealed replica of a server that had just restarted

**Found by** an independent, model-run test of [the fix for outdated answers](merged-recovery-kept-outdated-answers.md), which caused it. A file closed at
10,000 of 20,000 intact bytes.

**Cause.** The restart dropped the sealed replica's answer at once, and the next query came up to 15 s later.

**Fix.** The query is repeated as soon as the server responds, and the command refuses until the answer.

**Cost.** None.

**Test.** `RestoreTest.acceptedLossCountsSealedReplicaOfRestartedServer`.
