# A recovery took a temporarily unreadable replica for a lost one

**Found by** an independent, model-run test of the chunk server, on real processes with injected read errors.

**Symptom.** One disk was wiped, one was rolled back by a flush, and the third failed its reads for 15 s. The file closed without its
last acknowledged flush. With two wiped disks the recovery instead stayed stuck after the errors had ended, and suggested `accept-data-loss`.

**Cause.** A read error counted as permanent once the fence could write to the disk. A replica that errors of the log replay had hidden was
answered as finally absent. The leader never asked either server again.

**Fix.** Such an answer is marked offline while the log's inventory is provisional, or until the device errors that hide the replica's end
have lasted for an hour. A missing file or a lost record is final at once, as before. The leader also repeats each fence that met a read error.

**Cost.** If all three members have restarted, a real bad sector at the end of one open replica delays that recovery by an hour.

**Tests.** `TransientReadErrorTest`: `recoveryWaitsForUnreadableReplicaBesideRolledBackOne`, `recoveryEndsAfterErrorsThatCountAsBadSectors`.
