# A restore ended the recorders with newer tokens

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** A recorder whose token was created after the backup exited with "unknown or revoked" as soon as the restored leader served.

**Cause.** An unknown token was refused before the suspension was checked, and a backup without tokens suspended nothing.

**Fix.** After a loss of metadata an unknown token is refused as suspended, also if the backup has no token.

**Cost.** Until step 5, a mistyped token is reported as suspended.

**Tests.** `PendingSalvageTest.tokenFromAfterBackupIsSuspendedUntilTokensAreResumed`.
