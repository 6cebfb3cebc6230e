# A start formatted the mount point of a dead journal device

**Found by** an independent, model-run test of the chunk server. The journal moved to the root file system, and `journal_failed` ended.

**Cause.** The directory counted as new if no disk listed a journal in it. A failed journal leaves that list.

**Fix.** `journal-state` records that the disk has used the directory, until a start without the setting.

**Cost.** A new device always needs `--format`. A device that failed under release 0.4.0 has no such record.

**Test.** `JournalDirectoryTest.leavesMountPointOfFailedDeviceBlank`.
