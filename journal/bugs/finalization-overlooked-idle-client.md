# The finalization overlooked an idle client of an earlier release

**Found by** an independent, model-run test of upgrades. A mount of 0.3.0 was connected to the leader, the alert called all clients upgraded, and after the finalization the mount answered wrongly.

**Cause.** A connection was marked as outdated only by a request that the finalization refuses. After a restart of the leader, an idle client sends only pings.

**Fix.** Every request of an earlier release marks its connection. A client that is connected only to followers is still not seen.

**Cost.** An administrative command of an earlier release counts too while it runs.

**Test.** `UpgradeFinalizationTest.waitsForIdleConnectionOfEarlierRelease`.
