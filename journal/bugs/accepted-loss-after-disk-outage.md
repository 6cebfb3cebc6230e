# `accept-data-loss` dropped intact packets after a disk outage

**Found by** a model's reading, and reproduced in the simulator, on both stores. It was not run on real processes.

**Symptom.** After [17 scans](accepted-loss-did-not-wait-for-repeated-scans.md) the command would have kept 990,000 bytes. During or just after an outage of the
disk with the only copy of one packet, it closed the file at 500,000.

**Cause.** The leader kept its count. But a scan during an outage finds nothing and takes intact blocks for failed ones, and a disk that is
loaded again has forgotten its failed blocks. The command also waited for a silent server with which the file had been longer, but not for an offline disk.

**Fix.** The count starts again when a heartbeat shows a failing disk or a further disk failure, and while the answers allow less than they once did. The
command waits for such an offline disk until the dead-server timeout or `declare-dead`.

**Cost.** About 50 s more after each such event, also on another disk of that server.

**Tests.** The three tests `RecoveryDurabilityTest.acceptedLossWaitsFor…` with an outage or an offline disk.
