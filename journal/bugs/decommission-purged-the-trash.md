# A decommission filled the other servers, which purged the trash

**Found by** a model's reading, and reproduced in the simulator. It was not run on real processes.

**Cause.** The copies of a drain used the other servers' space down to the last chunk. The leader then found the cluster nearly full and purged
the trash early, although nothing was recording. `recommission` cannot undo that.

**Fix.** A copy of a chunk that still has three replicas, the decommissioned ones included, leaves twice the purger's headroom free: in total, and
on three servers. Such chunks wait in their own level of the repair queue, so they delay no repair. Refusing the command instead was rejected, because
a server's used bytes include other programs' files.

**Cost.** A drain stops at 2% or 16 chunks per server of free space. On a cluster that the trash fills, it waits for `trash empty` or for new servers, as its alert says.
If the remaining servers are nearly full before any copy, the trash is still purged, because recordings can use only them.

**Test.** `TrashTest.decommissionWaitsForSpaceInsteadOfCausingEvictions`.
