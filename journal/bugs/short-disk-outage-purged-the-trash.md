# A disk outage of 3 s purged the trash

**Found by** an independent, model-run test of the core, on real processes. Three servers each had one full and one almost empty disk.

**Cause.** The purger waited during the first 20 s for which a disk was offline. A disk that only fails its checks is not offline yet, and
[waiting for it without a bound](restart-ended-a-rebalance.md) had been undone. A second outage within ten minutes continues the first, so it got no wait either.

**Fix.** A heartbeat has the last measured space of the disks that began to fail less than 20 s ago, and the purger counts it. That stops no
eviction on a cluster whose failing disk was full too.

**Cost.** Two fields in the heartbeat. Writers that depend on the failing disk's space wait up to 20 s for the trash.

**Tests.** `TrashTest.evictsNothingDuringShortOutagesOfTheDiskWithTheFreeSpace`, and `evictsDuringLongOutageOfTheDiskWithTheFreeSpace` for the bound.

## Repeated outages

**Found by** an independent, model-run test of that fix, on real processes: the fifth outage of 8 s in a row purged 6 of 10 entries.

**Cause.** Each outage doubled the delay before the server loads the disk again. The fifth delay kept a working disk out of service for more than those 20 s.

**Fix.** The first poll of each outage starts 10 s after the first failed check, or 1 s after the disk left service if that is later, whatever the backoff. Loads that fail still back off.
Counting the disk's space for the whole backoff was rejected, because writers would wait up to 5 minutes for the trash.

**Cost.** A disk that loads and then fails again returns every 10 s plus its load time, where the interval grew to 5 minutes. Each time its replicas are reported again, and it can fail pipelines.

**Test.** `TrashTest.evictsNothingDuringManyShortOutagesOfTheDiskWithTheFreeSpace`.
