# A thousand slow feeds filled a disk's journal

**Found by** `bench density`, and by an independent, model-run test of the limits: 1,400 feeds of 12 KiB/s on four servers stalled for 25 s without a fault.

**Cause.** Every replica must be synced once per pass of the journal. Those syncs began too late, their cost was taken for that of their bytes, and each had a needless seek.
Without an SSD, the journal's own syncs left destaging a fifth of the disk.

**Fix.** The syncs start by a forecast of their time. [open-replicas.md](../open-replicas.md#slow-feeds) has the other three changes and the limit.

**Cost.** Without an SSD, flushes of more than 32 streams wait up to 50 ms longer while destaging is behind.

**Tests.** `ManyOpenReplicasTest`.
