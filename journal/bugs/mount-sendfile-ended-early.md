# `sendfile` of a live file on the mount ended before a completed flush

**Found by** reading. On real processes, with the chunk servers paused during the second open of a live file, `sendfile` later copied 301 of 903 bytes and reported the end.

**Cause.** `sendfile` ends at the kernel's length, which only [a store of the last byte](mount-seek-end-too-short.md) raises reliably. An open waits 1 s for that byte, and
skipped the store without it.

**Fix.** The mount then stores one byte from the null address. The kernel raises the length, fails to copy the byte, and changes no page. `sendfile` waits for the
unreadable bytes like a read. This relies on the order of those two steps in the kernel, which the test checks.

**Cost.** libfuse prints `fuse: writing device: Bad address` for each such store.

**Test.** `MountRaceTest.sendfileIncludesFlushWhoseLastByteIsUnreadableAtTheOpen` got 100 of 200 bytes before.
