# A maintenance said "may be stopped" after the only outside replicas were gone

**Found by** an independent, model-run test of placement and repair. After a disk outside the domain was unmounted, stopping the domain made a tenth of the files unreadable.

**Cause.** A finished scan was discarded only for a silent server, or a disk that was failing at that moment.

**Fix.** It is discarded after any disk fault, silence or reconnection of an outside server since the first scan began, and when the report of a lost or corrupt replica leaves a chunk dependent on the domain.
The replicas of a server's earlier stream do not count.

**Cost.** A further scan after each such event.

**Test.** `MaintenanceTest.isNoLongerReadyOnceTheOnlyOtherReplicaIsLost`.
