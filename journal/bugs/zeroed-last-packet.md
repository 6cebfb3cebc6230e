# A zeroed last packet shortened an open replica silently

**Found by** a model-run review of the shared log, and then reproduced on a simulated disk.

**Symptom.** A device replaced a sector of an open replica's last packet with zeros. After a restart the replica was reported as intact, and shorter.

**Cause.** The scan took every such packet for a torn write, however long ago it had been synced.

**Fix.** A batch repeats the records of the previous one only after the sync of that. The `log` store looks for this copy, and then reports damage.

**Cost.** A start reads up to one more batch per torn replica.

**Test.** `LogLoadErrorTest.reportsZeroedLastPacketAsDamagedWhenLaterBatchProvesItsSync`.

**Still open** for the last batch of a segment, and in the `file` store (`reportsOpenReplicaAsDamagedWhenLastTableIsZeroed`). A power loss
during a write with one sync can leave any of its sectors zero, so both faults give the same bytes on the disk, and no load can tell them apart.
Reporting both as damage would leave recoveries to an operator after a power loss. A second sync before each acknowledgement does tell them apart.
It was [built for the `log` store and withdrawn](recovery-waits-after-reordered-write.md), because it doubled the flush wait and failed a fault test. It would save no byte, only
raise an alert: a flush is lost only if its other two replicas are lost too. A marker that an idle disk writes later, without a wait, would shorten the exposure to the last
second before a crash. It was not built, because a busy disk always has such a last batch.
The same holds for several damaged bytes in a last packet whose own payload has a sector of zeros, or ends in zeros: a torn write of other data
gives those bytes too. [One damaged byte is recognized](damaged-last-packet-looked-torn.md).

**Superseded** by [packet version 2](../packet-format.md), which removed these heuristics.
