# A deletion during a short outage of its disk leaked the replica's file

**Found by** a model's reading of the chunk store, and reproduced on a simulated disk and in a local directory.

**Symptom.** A deleted replica's dedicated file kept its space until the server's next start, if the outage was too short to take the disk out of service.

**Cause.** The `log` store tried the deletion once. On an unmounted disk it even succeeded, because the file seemed to be gone; the same held for a segment.

**Fix.** A deletion fails if the store's directory is missing. That of a dedicated file is repeated, after 10 s and then up to hourly.
The partial file of a replica that still exists is not, because a later move may write the same path. The next start deletes it.

**Cost.** One `stat` when a file is already gone.

**Test.** `LogSpaceTest.freesDedicatedFileWhoseFirstDeletionFails` and `LocalDiskTest.failsDeletionOnlyWhileDiskIsUnmounted` failed before.
