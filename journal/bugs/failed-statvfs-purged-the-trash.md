# A failed `statvfs` purged the trash

**Found by** reading, in a model-run review, and then reproduced on real processes. Three servers each had one full and one almost empty disk. `statvfs` of one empty disk returned EIO for 3 s, and all 10 trash entries were purged.

**Cause.** `java.io.File` reports an error as 0 bytes, so the disk passed its check and appeared full.

**Fix.** `LocalDisk` confirms a 0 with a `FileStore`, which throws. The check then fails, and the disk counts with its last space [for 20 s](short-disk-outage-purged-the-trash.md).

**Cost.** A second `statvfs` on a completely full disk. A disk whose `statvfs` fails for 5 s goes out of service.

**Test.** `LocalDiskSpaceTest`.
