# One server without a failure domain merged the buildings

**Found by** an independent, model-run test of placement and repair. Beside `site/a/…` and `site/b/…`, the new server became the second zone. Repair copied every chunk to it, and deleted the last replicas in building b.

**Cause.** Any server could move the zone level outward.

**Fix.** The servers with the most common number of levels define the zones. One that does not fit may stand anywhere, so it counts for no zone, and `failure_domain_mismatch` names it.
A surplus deletion also keeps the spread at the levels between zones and racks.

**Cost.** Such a server is in no replica set, and with three even zones gets chunks only for lack of others. A mistyped name that only adds a zone beside the others cannot be told from a new building.

**Tests.** `ZoneChangeTest.mismatchedServerIsReportedAndCostsNoChunkItsSpread`, `SpreadPropertyTest`.
