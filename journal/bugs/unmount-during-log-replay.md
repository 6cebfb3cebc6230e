# An unmount during the log replay deleted intact segments

**Found by** a model's reading of the chunk store, and reproduced on the simulated disk only. The server's lock file prevents
a plain unmount, so it takes a lazy one, a mount over the directory or a rename, which starts and ends inside one load.

**Symptom.** The disk came back without the replicas of the affected segments, and the reclaimer deleted those segments.

**Cause.** The replay took `NoSuchFileException` as proof that a segment was lost. The search for dedicated files that a full disk
had deleted made the same mistake with their directories.

**Fix.** A segment that the load has listed and then cannot find counts as a read error, so the catalog stays provisional and the
disk is loaded again. A directory counts as absent only if its parent's listing lacks it.

**Cost.** None.

**Tests.** `LogLoadErrorTest.keepsSegmentThatWasUnmountedBetweenListingAndReplay` and
`keepsEntriesOfDedicatedFilesWhileDiskIsUnmounted` failed before.
