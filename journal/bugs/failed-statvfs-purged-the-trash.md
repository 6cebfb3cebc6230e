# A failed `statvfs` purged the trash

**Found by** reading, in a model-run review, and then reproduced on real processes. Three servers each had one full and one almost empty disk. `statvfs` of one empty disk returned EIO for 3 s, and all 10 trash entries were purged.

**Cause.** `java.io.File` reports an error as 0 bytes, so the disk passed its check and appeared full.

**Fix.** `LocalDisk` uses a `FileStore`, which throws, if the capacity is 0 too. The check then fails, and the disk counts with its last space [for 20 s](short-disk-outage-purged-the-trash.md).

At first it confirmed every 0 that way. An independent, model-run test then saw a full disk go out of service in a chroot, where the JDK finds no mount point.

**Cost.** Two more calls of `statvfs` on a completely full disk. A disk whose `statvfs` fails for 5 s goes out of service.

**Test.** `LocalDiskSpaceTest`.
