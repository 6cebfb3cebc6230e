# After a failed sync and a crash, a replica claimed bytes that its disk lacked

**Found by** a model-run review of the replica store, and then reproduced on a simulated disk.

**Symptom.** A sync fails, and the process dies before it truncates the file. The next start verifies the packets, and reports them.
After a power loss they are gone.

**Cause.** Linux marks the pages of a failed sync clean and keeps them, so reads succeed and a later sync writes nothing.

**Fix.** A start drops the clean cached pages of open replica files, replayed segments and checkpoints before it reads them (`posix_fadvise`).

**Cost.** A restart without a reboot reads those bytes from the disk, as one after a reboot does.

**Test.** `SyncFailureTest.claimsNoByteOfFailedSyncAfterCrashBeforeItsTruncation`. No real device with a failing sync was tested.
