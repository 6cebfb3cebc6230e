# A restore admitted old clients to packets that they cannot read

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** After a restore of a backup from before `finalize-upgrade`, a client of release 0.3.0 was accepted, and failed on salvaged files with an invalid packet header.

**Cause.** The backup holds the cluster version of its time.

**Fix.** A scan that finds a packet of version 2 proves the lost finalization, so the salvage logs it again before it copies.

**Cost.** None.

**Tests.** `SalvagePacketVersionTest.repeatsLostFinalizationBeforeItSalvagesPacketsOfVersion2`.
