# A full cluster evicted no trash during a maintenance

**Found by** an independent, model-run test of the operator's tools. Three full servers held 70% trash, and an empty rack was in maintenance. The recorder waited
60 s and exited.

**Cause.** The purger counted the free space of servers in maintenance, which placement does not use.

**Fix.** They do not count. With fewer than three other servers nothing is evicted, because no flush could use the space.

**Cost.** A maintenance of the domain with most of the free space can start an eviction.

**Test.** `TrashTest.spaceOfADomainInMaintenanceDoesNotPreventEviction`.
