# A descriptor on the mount failed with `ESTALE` after its file was replaced

**Found by** an independent, model-run test of the mount: at once for a live file, and after 61 s for a closed one.

**Cause.** The leader listed no file in the trash, so neither the length nor the grant could be renewed. A read that extended past
the known length also failed with its refresh, although it had bytes to return.

**Fix.** With `accepts_replaced`, the leader lists a file that an overwrite moved to the trash, for a token that may read its
last path. Only the mount sets it. A read returns its known bytes if the refresh fails or takes 1 s.

**Cost.** `read` permission now reaches a replaced file until it is purged. A replaced manifest does not go to the trash, so its
descriptor still fails once the replicas are gone.

**Tests.** `MountTest.descriptorOfOverwrittenLiveFileReadsToItsEnd` and
`AccessControlTest.replacedFileIsListedOnRequestToTokenThatCoversItsLastPath`.
