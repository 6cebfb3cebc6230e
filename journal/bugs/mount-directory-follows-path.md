# A directory descriptor on the mount followed its path to a successor, and its time was stale

**Found by** an independent, model-run test of the mount: after a rename, `openat` read a file of the new directory. The mount point's modification time never changed.

**Cause.** Lookups and listings used the remembered path, and attributes came from the last lookup, which the root never has.

**Fix.** A directory's node id contains its inode id, and lookups, listings and attributes ask the leader by that id. The mount
point alone goes by path, so that it still shows what `--path` names after a rename.

**Cost.** `ListDirectory` has a new field. `fstat` of a deleted directory gives `ESTALE`.

**Tests.** `MountTest.directoryDescriptorKeepsItsDirectoryAfterRename` and `mountPointShowsTheCurrentModificationTime`.
