# A disk outage of 3 s purged the trash

**Found by** an independent, model-run test of the core, on real processes. Three servers each had one full and one almost empty disk.

**Cause.** The purger waited during the first 20 s for which a disk was offline. A disk that only fails its checks is not offline yet, and
[waiting for it without a bound](restart-ended-a-rebalance.md) had been undone. A second outage within ten minutes continues the first, so it got no wait either.

**Fix.** A heartbeat has the last measured space of the disks that began to fail less than 20 s ago, and the purger counts it. That stops no
eviction on a cluster whose failing disk was full too.

**Cost.** Two fields in the heartbeat. Writers that depend on the failing disk's space wait up to 20 s for the trash.

**Tests.** `TrashTest.evictsNothingDuringShortOutagesOfTheDiskWithTheFreeSpace`, and `evictsDuringLongOutageOfTheDiskWithTheFreeSpace` for the bound.
