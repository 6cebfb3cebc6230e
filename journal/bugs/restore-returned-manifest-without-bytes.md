# A restore returned a replaced manifest without its bytes

**Found by** an independent, model-run test of the operator's tools. After a restore, a `GET` of a camera's playlist waited 60 s and gave 502, and `chunks_missing` was raised.

**Cause.** A replaced manifest skipped the trash, because a camera replaces it every few seconds. The backup still named the deleted version.

**Fix.** The leader logs the next inode id before it freezes a backup. A replaced manifest with a lower id goes to the trash like any other file.
Removing such manifests at the restore would have ended the alert, but left the segments of a finished job without a playlist.

**Cost.** One edit per backup, and one trash entry per live manifest and backup. A backup now waits for that edit. Backups that were taken before all metadata servers ran this release are not covered.

**Test.** `RestoreCleanupTest.manifestThatWasReplacedAfterBackupIsReadable`.
