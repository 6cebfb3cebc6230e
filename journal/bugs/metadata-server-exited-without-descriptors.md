# A metadata server exited at the first moment without a free file descriptor

**Found** as a lead by a model-run reading, and reproduced on a real process whose limit was lowered with `prlimit` for 3 s. A flood of unauthenticated sockets alone, at a limit of 256, did not cause it.

**Cause.** The server measures its free space several times per second, and treats a failure as fatal. `Files.getFileStore` opens the mount table each time.

**Fix.** The measurement is a plain `statvfs`, which needs no descriptor.

**Limit.** A server that cannot open its next log segment or its term file still stops, because it cannot store what it would acknowledge. The release outlasted the 3 s in three of three
runs. A server on Maven's class directories still exited, without a log line, probably because it opens a file for each class.

**Test.** `StorageDeviceTest.measuresSpaceWithoutAFreeDescriptor`.
