# An offline journal prevented the unmount of its device

**Found by** an independent, model-run test of the return of journal devices. After the file systems of three journal devices had aborted, `umount` failed with "target is busy". After `umount -l`, a mount of the same block device gave the aborted file system again, and flushed bytes stayed unreadable until the servers were stopped. The earlier scripts had mounted a copy of the device.

**Cause.** A failed journal kept its handle until a new one worked, and the server kept the lock file of `journal.directory` open until it ended. Each kept the aborted file system alive.

**Fix.** A failed journal closes its handle when a new one can read no record. The new handle is read-only, so a device that returns by itself with a read-only file system is still destaged. `JournalLockKeeper` releases the lock while the directory fails, and takes it again when it returns.

**Cost.** One thread, which opens one file twice a second.

**Test.** `JournalReturnTest.holdsNoFileOfOfflineDevice` and `JournalLockKeeperTest`.
