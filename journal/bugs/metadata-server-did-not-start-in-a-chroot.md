# A metadata server did not start in a chroot

**Found by** reading, in a model-run test of [the same lookup in a chunk server](failed-statvfs-purged-the-trash.md), and then reproduced on real processes. With its data on the root file system of a chroot,
the server exited with "Mount point not found".

**Cause.** `DiskReserve` asked a `FileStore` for the capacity, and `StorageDevice` asked one to confirm 0 free bytes. The JDK finds no `FileStore` if `/proc/mounts` has no entry above the directory.

**Fix.** Both use `java.io.File`, and a `FileStore` only if the capacity is 0, which means that `statvfs` has failed.

**Cost.** Two more calls of `statvfs` per measurement of a completely full disk.

**Tests.** `StorageDeviceTest.reserveNeedsNoLookupOfItsMountPoint` and `fullDiskNeedsNoLookupOfItsMountPoint`.
