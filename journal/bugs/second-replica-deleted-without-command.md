# A server deleted the second replica of a chunk without a command

Found by an independent, model-run review of every step that destroys bytes, and then shown on real processes.

**How it showed.** Repair or a rebalance copied a chunk to a server whose offline disk held a longer replica of it, with the last copy
of an acknowledged flush. The server deleted that replica when the disk returned. After a restore, disks that returned with
the sealed replicas of a lost append displaced all three open replicas of a new append.

**Cause.** A server kept one replica per chunk id, and preferred a sealed one whatever its version and extent.

**Fix.** A displaced replica with packets stays as a duplicate until a leader names it, also if both are sealed. The later
generation is preferred, and a writer of a later generation may create its chunk beside a lost one. A seal or fence for a
duplicate of another generation makes it the primary, so either backup can be restored. `delete-unknown-replicas` spares a replica
while a chunk without three replicas needs its bytes.

**Cost.** A corrupt replica keeps its space until its chunk has three confirmed replicas.

**Tests.** `RestoreTest.returningDisksDoNotDisplaceANewAppend` and `writerContinuesInChunksOfALostAppend`; the `…DoesNotSupersede…` cases of
`RecoveryDurabilityTest`; the planted mistake `delete-displaced-replica`.
