# A restore changed the S3 keys of surviving tokens

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** If the cluster's first S3 key or link was issued after the backup, the restore invalidated it.

**Cause.** The salt of all signing keys was logged at its first use.

**Fix.** A backup logs the salt first.

**Cost.** One edit per cluster. Backups of earlier releases are unchanged.

**Tests.** `RestoreCleanupTest.keepsS3KeyThatWasFirstRequestedAfterBackup`.
