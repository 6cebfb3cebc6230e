# A restore dropped footage from the time index

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** `timeline` showed a gap between the last logged seal and the backup in every recording that was open, although the file had every frame.

**Cause.** A backup raises a file's flush point to that of the last heartbeat, which carries no capture runs. The salvage added an unread run only after that point.

**Fix.** The leader lists an unread run for every range of a restored file that no logged run covers. This changes no stored state, so it also repairs old backups and the files that release 0.4.0 has salvaged.

**Cost.** A request reads the marks of that range, at most one chunk per recording.

**Tests.** `PendingSalvageTest.runsCoverTheBytesBetweenLastSealAndBackup`.
