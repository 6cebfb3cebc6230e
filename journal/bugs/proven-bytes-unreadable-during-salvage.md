# Proven bytes were unreadable during a salvage

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** `cat --prefix` waited 60 s and failed if a chunk had been open at the backup and sealed later. So did every timeline and clip of that camera.

**Cause.** A reader waited for a seal that the restored log never gets, and a request by time also waited for the exact length.

**Fix.** The leader lists such a chunk as sealed, with the extent that the salvage's scans show. A request by time takes the proven length of a file in salvage, and reports the rest as a gap, as it does for the files that the backup lacks.

**Cost.** A request by time waits up to 1 s for a greater length of such a file.

**Tests.** `PendingSalvageTest.servesProvenBytesOfChunkThatWasSealedAfterBackup`.
