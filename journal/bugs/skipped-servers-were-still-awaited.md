# `--skip-absent-servers` still waited for absent servers

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** The salvage waited for a dead server if flushed bytes were missing, and for any holder that fell silent. Its alert recommended the option that had been given.

**Cause.** The log recorded only that the survey of the servers had ended, which also happens without the option.

**Fix.** The option logs the names of the absent servers, and no salvage waits for those. A skipped holder that resumes makes its files pending again, and its replicas are not deleted before that. A new leader still copies nothing with an incomplete view, so its alert then names `declare-dead`.

**Cost.** A stored field, from log version 9.

**Tests.** `SkippedServerTest` and `PendingSalvageTest.reportsFlushedBytesWithoutReplicaAsMissingOnceAbsentServersAreSkipped`.
