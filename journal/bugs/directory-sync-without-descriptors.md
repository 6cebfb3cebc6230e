# A lack of file descriptors in a directory sync failed replicas

**Found by** a model-run review of durability, and then reproduced on a simulated disk.

**Symptom.** Every creation, fence or flush that waited for that sync failed, and its replica counted as failed. An overload does that
on all members of a pipeline at once.

**Cause.** The open of the directory was not classified as a resource limit, and nothing repeated it.

**Fix.** It is classified, so the replicas stay usable. The `file` store's directory sync, and the start of a log segment, are repeated for up to 10 s.

**Cost.** None while descriptors are available.

**Test.** `SyncFailureTest.fencesOnceDirectorySyncGetsItsDescriptor`.
