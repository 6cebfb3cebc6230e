# The writer of a deleted file had flushes acknowledged after the delete had returned

Known from the design, and shown in the simulator.

**Cause.** A flush needs no leader. The leader answered the delete and sent the fences at the same time, and those of a large tree only as it was reclaimed.

**Fix.** `DelayedDeletes` fences the open chunks of a deleted or replaced file, and answers the edit once one member of each has answered.

**Cost.** Such an edit takes one more round trip, and up to 10 s if no member answers. Deletes, overwrites and closes in the same log entry wait with it.

**What stays open.** The answer does not wait for silent members, beyond 10 s, or in a retry after a failover or a lost connection. Other clients see the
delete when it commits.

Closing that needs one of two things. A flush could ask the leader, but recordings must go on without one. Or the delete could wait for the fence without
a bound. The leader cannot tell a pipeline that only the writer reaches from one whose servers are gone, so a file on three failed servers could not be deleted,
and deleting is the remedy for such a file. A lease in real time on the chunk servers would make safety depend on clocks. The fence cannot precede the edit
either, because the edit may be refused.

No reader sees such a flush. A file in the trash keeps it, and a permanent delete discards it with the rest of the file.

**Tests.** `OpenFileNamespaceTest.deleteWaitsForDelayedFences` and `TrashTest.permanentDeleteOfLargeTreeFencesItsWriterBeforeItReturns`. The expected failure
`flushFailsOnceDeleteHasReturned` shows the rest.
