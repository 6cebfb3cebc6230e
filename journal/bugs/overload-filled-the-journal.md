# A sustained overload filled the journal and stalled running feeds

**Found by** an independent, model-run test of the limits.

**Symptom.** After 70 s at three times the capacity, the oldest feeds waited for 22 to 46 s, also after the load. Repair made 58 to 92 needless copies.

**Cause.** Admission did not compare the accepted writes with what destaging drained, and repair took a queued seal for a lost replica. [journal-admission](../journal-admission.md) lists all causes.

**Fix.** One forecast of the journal's space starts the syncs, and holds back bulk and then the newest feeds. The leader waits for the seals of a server whose destaging is behind.

**Cost.** Two fields in a heartbeat. A stuck seal on a busy server is replaced after up to 10 minutes instead of 10 s. A disk with an external journal scans one file at a time for recoveries.

**Tests.** `SustainedOverloadTest`, `DiskSchedulerTest.destagingKeepsMostOfTheTimeBesideLongerSlices`.
