# Restored parts of a multipart upload kept a critical alert

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** An upload that ended after the backup returned with parts without bytes. `chunks_missing` stayed for a day, and neither `fsck` nor `rm` reached them.

**Cause.** No path reaches a part, but repair counts its chunks.

**Fix.** Once the salvage has ended and every server has reported, the leader removes each part of an earlier generation that has a chunk without any replica.

**Cost.** Each leader of a restored cluster visits the uploads once. A new edit, from log version 9.

**Tests.** `RestoreCleanupTest.removesOnlyThePartsThatTheLostLogHasDeleted`.
