# A reader of an open chunk got the bytes of a lost file

**Found by** reading, and reproduced in the simulator. All metadata servers started from old directories while the disks with a lost file were offline. A new file got its id, on the other disks of the same servers.
When the disks returned, a reader that had already opened the new file got the lost bytes.

**Cause.** A sealed replica has no pipeline id, so any sealed replica of the same generation answered the read of an open chunk.

**Fix.** Its version must also be that of the requested lease, or of that lease's recovery.

**Cost.** None.

**Not tested.** While a restored file is in recovery, its reads name only a generation, so this check does not apply to them.

**Test.** `ReissuedIdTest.readsOpenChunkFromItsOwnReplicaWhenDiskWithLostOneReturns`.
