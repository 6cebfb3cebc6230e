# A failed `statvfs` made the spool count as full

- **Found by:** Reading, as a twin of [the chunk server's bug](failed-statvfs-purged-the-trash.md).
- **Symptom:** While `statvfs` fails, or on a file system that reports no size, `record` reads no input whenever the cluster lacks a flush. In an outage its source loses frames.
  With a spool on ramfs and paused chunk servers, it took 2 of 50 writes; after the fix, all.
- **Cause:** `java.io.File` reports an error as 0 usable bytes, which is below the 64 MiB that a backlog leaves free.
- **Fix:** If the total size is 0 too, the free space counts as unlimited. `--spool-size` still applies, and a failed write is retried.
- **Cost:** Two more calls of `statvfs` on a completely full disk. A disk whose space is unknown keeps no 64 MiB free.
- **Test:** `SpoolDirectoryTest`.
