# The mount gave an old time, or an old length while content was slow

**Found by** a model's review of the manual's caveats, and of the fix for [a short `SEEK_END`](mount-seek-end-too-short.md).

**Causes.** The kernel cached the attributes of directories and closed files for 1 s, and a late lookup could replace a newer time.
And the mount skipped the store that raises the kernel's length if the last byte took over 1 s to read. `lseek` then returned 100
after a flush of 200 bytes.

**Fix.** No attributes are cached, and of two statuses with one length the later request's stays. Without `--prefix`, `stat` waits for
the last byte like a read. Storing a dummy byte was rejected, because a mapping would show it.

**Cost.** Each `stat` takes one more round trip to the mount, and for a directory one more to the leader. A `stat` of an open, grown
file fails with `EIO` if its last byte is unreadable for the operation timeout.

**Tests.** `MountTest.mountPointShowsTheCurrentModificationTime` and the second case of
`MountRaceTest.seekToEndIncludesFlushIfOlderLookupArrivesDuringIt` failed before. `NodeTableTest.lateLookupDoesNotReplaceNewerTime`.
