# `sendfile` of a live file on the mount gave zeros

**Found by** an independent, model-run test of the clients, without a fault: 3 of 362 copies by Python's `shutil.copyfile` had zeros in place of a flush.

**Cause.** `sendfile` and `splice` use the page cache also for a handle with direct I/O, and the last page is padded with zeros. A store or a reply raised
the kernel's length first, and the pages were dropped afterwards. A reader in between took the padding for data.

**Fix.** The mount raises the length that its streams know, drops the pages, and only then raises the kernel's length (`KernelLength`). A page that is read
again meanwhile is filled up to the new length. A lookup no longer raises the length of a file with a descriptor; the open or `getattr` that follows does.

**Cost.** The open of a live file reads its last byte, and waits up to 1 s if that is unreadable. A descriptor that is opened during a fault now knows the
node's length, and its first read ended there after the fault. So a read across a lower bound now waits up to 200 ms for a longer length.

**Limit.** By the kernel's algorithm, `splice` obtains a page and then reads the length. A reader that is suspended between those two steps, for the whole round trip in which the
mount reads the last byte, could still see the padding. FUSE can neither fill a page beyond the length nor wait for such a reader. Refusing cached reads of live
files would prevent it, and was rejected because `mmap` and `sendfile` would always fail. It was not observed, and no test can force it.

**Tests.** `KernelLengthTest.getattrDropsPaddedPageBeforeItRaisesTheLength` and `lookupLeavesLengthOfOpenFileToTheOpen`.
