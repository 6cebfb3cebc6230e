# A delete did not wait for the fences of a recovery that had just started

**Found by** an independent, model-run test of deletes, in 5 of 149 attempts: a flush that started after the delete had returned was acknowledged.

**Cause.** The delete waited only for files that were not in recovery, but a recovery's fences may still be in transit.

**Fix.** A delete waits for every open file; see [flush-acknowledged-after-delete.md](flush-acknowledged-after-delete.md).

**Cost.** Deleting a file in recovery takes one more round trip.

**Test.** `OpenFileNamespaceTest.permanentDeleteWaitsForFencesOfRecoveryThatHasJustStarted`.
