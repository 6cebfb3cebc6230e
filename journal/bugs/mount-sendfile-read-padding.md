# `sendfile` of a live file on the mount gave zeros

**Found by** an independent, model-run test of the clients, without a fault: 3 of 362 copies by Python's `shutil.copyfile` had zeros in place of a flush.

**Cause.** `sendfile` and `splice` use the page cache also for a handle with direct I/O, and the last page is padded with zeros. A store or a reply raised
the kernel's length first, and the pages were dropped afterwards. A reader in between took the padding for data.

**Fix.** The mount raises the length that its streams know, drops the pages, and only then raises the kernel's length (`KernelLength`). A page that is read
again meanwhile is filled up to the new length. A lookup no longer raises the length of a file with a descriptor; the open or `getattr` that follows does.

**Cost.** The open of a live file reads its last byte, and waits up to 1 s if that is unreadable. A descriptor that is opened during a fault now knows the
node's length, and its first read ended there after the fault. So a read across a lower bound now waits up to 200 ms for a longer length.

**Tests.** `KernelLengthTest.getattrDropsPaddedPageBeforeItRaisesTheLength` and `lookupLeavesLengthOfOpenFileToTheOpen`.

**Still open,** by reading. `filemap_splice_read` obtains a page and then reads the length. A reader that is preempted between those two steps, for the whole
round trip in which the mount reads the last byte, takes the padding for data. It did not show in 23 million calls by up to 24 readers that shared one core with a
busy process, but that kernel ran with `preempt=none`, which has no preemption at that point. `KernelLengthTest.pageOfPreemptedSpliceHasNoPaddingBelowTheLength`, an expected
failure, performs the two steps in the kernel's place.

The reader sends no request between the steps, and FUSE cannot wait for it. So the mount has to avoid the padded page or the raise, and each way breaks a guarantee:

| Design | Why not |
|---|---|
| store the new bytes in the page first | The kernel raises the length before it copies a store |
| refuse or delay a cached read of the last page | `sendfile` and `mmap` could not read the flushed bytes of an idle file, or the proven ones during a recovery |
| never raise the length after such a read | `lseek(SEEK_END)` would miss flushes, on every descriptor of the file |

The fix belongs in the kernel. A patch that was posted in May 2026 makes `fuse_splice_read` bypass the page cache for a handle with direct I/O.
