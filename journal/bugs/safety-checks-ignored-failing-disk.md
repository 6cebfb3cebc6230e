# The safety checks ignored a failing disk

**Found by** a model's reading, and reproduced on real processes: `wait-until-safe` printed "One node may be stopped" 3.6 s after every operation
on one of three servers' only disk had begun to fail.

**Cause.** A disk fails its checks for 5 s before its server drops its replicas, and the command needs only 3 s without a problem. The status did not show
that state. `maintenance start` and `end` had the same gap, and ignored hung disks too. A maintenance also stayed ready after such a disk had failed.

**Fix.** The status has `has_failing_disk`. `wait-until-safe` and `maintenance end` wait for it. A maintenance is not ready while a disk outside its
domain is failing or hung, and checks its chunks again afterwards.

**Cost.** `maintenance start` waits for such a disk even if no chunk depends on it: 5 s for a failing one, and up to 60 s for a hung one.

**Tests.** `RedundancyTest.failingDiskIsNeitherSafeNorBackFromMaintenance` and `MaintenanceTest.isNotReadyWhileTheOnlyOtherReplicaIsOnAFailingDisk`.
