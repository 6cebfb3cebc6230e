# A restart during a drain continued the wrong default spool

**Found by** an independent, model-run test of the recorder. With two default spools, a restart drained the live one, which forgot the
MP4 header. All later footage was unplayable.

**Cause.** The spool with the newest file was continued, and a drain rewrites its index.

**Fix.** Only data files count, which only input writes.

**Cost.** None.

**Test.** `SpoolFaultTest.continuesDefaultSpoolWithNewestInputAlthoughAnotherWasDrainedLater`.
