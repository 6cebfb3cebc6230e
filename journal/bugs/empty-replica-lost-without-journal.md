# A power loss removed an empty replica on a file system without a journal

**Found by** a model-run review of durability, and then reproduced on a simulated disk. A recovery then waited for an operator.

**Cause.** The `file` store synced only the directory of a new replica. Without a journal, that stores the name but not the inode.

**Fix.** A creation also syncs the file. It costs one sync per chunk in the `file` store.

**Test.** `FileReplicaStoreTest.keepsEmptyReplicaWithoutFileSystemJournal`.
