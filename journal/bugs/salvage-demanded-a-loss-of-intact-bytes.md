# A salvage demanded an accepted loss although every packet was intact

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** Three unsealed replicas were damaged in different packets, one in its last. The salvage waited with "Every remaining replica is damaged".

**Cause.** Only an undamaged replica showed where its chunk ends.

**Fix.** An unsealed replica whose last packet is intact shows the end too, if the gapless bytes reach it and no read error or packet of version 1 can hide more.

**Cost.** None.

**Tests.** `DamagedRestoreTest.mergesUnsealedReplicasOfWhichOneIsDamagedInItsLastPacket`.
