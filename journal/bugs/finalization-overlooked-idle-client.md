# The finalization overlooked an idle client of an earlier release

**Found by** an independent, model-run test of upgrades. A mount of 0.3.0 was connected to the leader, the alert called all clients upgraded, and after the finalization the mount answered wrongly.

**Cause.** A connection was marked as outdated only by a request that the finalization refuses. After a restart of the leader, an idle client sends only pings.

**Fix.** A ping of an earlier release marks its connection too. A first fix marked it for every request, so that `admin finalize-upgrade`, which stated no version, waited for itself; the reproductions of two other bugs showed that. A client that is connected only to followers is still not seen.

**Cost.** None.

**Test.** `UpgradeFinalizationTest.waitsForIdleConnectionOfEarlierRelease` and `commandWithoutVersionDoesNotWaitForItself`.
