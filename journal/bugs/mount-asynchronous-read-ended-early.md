# On the mount, io_uring and AIO reads of a live file ended early

**Found by** an independent, model-run test of the connectors. After a flush to 10,000 bytes, a read at 5,000 returned 0, also after the file had closed. `pread` returned the bytes.

**Cause.** The kernel ends an asynchronous direct read at its own length of the file, without a request. The mount raised that length only at an open or a `stat`.

**Fix.** It also raises the length of every open live file twice a second.

**What remains.** A read within 0.5 s of a flush can still miss it. The mount gets no request that it could delay, and a writer cannot wait for every mount.
A kernel length beyond the real one would make every read reach the mount, but `lseek` to the end returns that same length.

**Cost.** Two requests to the leader and to a chunk server per second, for each live file that is open on a mount.

**Tests.** `KernelStateTest.asynchronousReadsReachNewFlushAndEndOfClosedFileWithoutStat`. `asynchronousReadAtEndOfLiveFileReturnsNewFlush` is the expected failure of the remainder.
