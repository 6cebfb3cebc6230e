# `lseek(SEEK_END)` on the mount returned less than the flushed length

**Found by** an independent, model-run test of the mount: it returned 0 while a head was paused, and a mapping got `SIGBUS`. Without any fault, 4 in 1,000 calls missed a flush.

**Cause.** The kernel stores the length of every lookup, whatever its timeout, and ignores a `getattr` reply if it has applied another
reply since that request. So a lower bound truncated the file, and even an exact but older length could win.

**Fix.** No reply is below an earlier one of its node. Before it answers `getattr`, the mount stores the file's last byte in the
kernel, which raises the length unconditionally and makes the kernel ignore older replies. A lookup still does not wait for a
recovery, because an open must serve the proven bytes; every call that reports a length sends `getattr`.

**Wrong guess:** that a store of no bytes raises the length. A new node per lookup was rejected, since concurrent walks would
invalidate each other's entries without bound.

**Cost.** One small read per `stat` that finds growth in a file with a descriptor.

**Tests.** `MountRaceTest.seekToEndIncludesFlushIfOlderLookupArrivesDuringIt` and `NodeTableTest.lowerBoundDoesNotShortenLiveFile`.
