# The `file` store could not seal on a completely full disk

**Found by** a model-run review, as the twin of [the same bug](full-disk-seals-and-deletions.md) in the `log` store.

**Symptom.** The seal failed for as long as the disk was full, so the replica did not count as current.

**Cause.** A seal appended the index to the replica's file.

**Fix.** If that fails for lack of space, the sealed extent goes into the file's name, and a scan replaces the index. A spare file that is
deleted for the seal was rejected: the program that filled the disk would take its space first.

**Cost.** The first read of such a replica reads all of it. The directory has format version 2, so no chunk server can return to 0.2.0
with its disks. A rename still fails if the directory itself needs another block.

**Tests.** `FileReplicaStoreTest`: `sealsOnCompletelyFullDisk`, `loadsVerifiesAndDeletesReplicaThatWasSealedOnFullDisk`.
