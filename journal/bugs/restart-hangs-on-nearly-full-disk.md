# A restarted recorder hung on a nearly full disk

**Found by** an independent, model-run test of the recorder. After a SIGKILL, with under 64 MiB free, `record` never read stdin again. On
any disk, an idle recorder reported a false outage, and a stop gave status 1.

**Cause.** The restored segment got a flush target that the recovered file already held. That counted as a backlog, which stops the
input on such a disk, while the uploader waited for input beyond the recovered length.

**Fix.** While it waits, the uploader acknowledges the targets that the recovered file holds. This also frees their space.

**Cost.** None.

**Test.** `SpoolFaultTest.recoveredInputIsNoBacklog`.
