# A delayed delete could leave a chunk with two replicas

Found by an independent, model-run review of the steps that destroy bytes, and reproduced in the simulator.

**How it showed.** The delete of a fourth replica was delayed. That replica's disk went offline and returned, the leader deleted another
replica, and then the first delete arrived.

**Cause.** A failed disk's replicas are reported as removed. The leader took that report for the answer to its delete, and counted the
returned replica as confirmed.

**Fix.** A server reports how many of its disks have failed, and a delete repeats the number that the leader knew. The server does not
run a delete with another number, and the leader forgets such deletes and decides again.

**Cost.** Two fields. A disk failure delays the deletes that are in flight by about a second. Chunk servers of 0.2.0 ignore the number.

**Test.** `ReportRaceTest.delayedDeleteSparesReplicaWhoseDiskWasOffline`.
