# An empty replica of a lost lease refused a recovery's copy

**Found by** a model-run reading of [random epochs](epoch-ahead-of-the-clock.md), and reproduced in the simulator. After `accept-metadata-loss`, a file with a reissued id had one live pipeline member.
Every other server held a reserved chunk of the lost file at the same index. The file stayed in recovery.

**Cause.** A server took any higher version as proof that the copy's recovery had been superseded.

**Fix.** A version of another lease in the same generation is a lost log's, and supersedes nothing. A displaced replica with packets is kept, as before.

**Cost.** None.

**Test.** `ReissuedIdTest.recoveryCopyReplacesEmptyReplicaOfLostLease`. Without the fix, the case with the higher lost epoch fails.
