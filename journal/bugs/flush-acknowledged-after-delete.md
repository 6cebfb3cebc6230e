# The writer of a deleted file had flushes acknowledged after the delete had returned

Known from the design, and shown in the simulator and on real processes.

**Cause.** A flush needs no leader, and the leader answered the delete without the fences. A first fix waited for them, but only
in the memory of the leader that applied the edit, and reported success when it gave up. So the bug remained for silent servers, after 10 s, in a retry after a
failover or a lost connection, for a file in recovery that moved to the trash, and for emptying the trash. That wait also covered
every edit of a log entry, and the delete of a large tree waited for unrelated files in the trash.

**Fix.** Applying a client's edit lists the open chunks of exactly the files that it removes, in its response. From log version 6 on that list is
recorded with the response, so every leader knows it for a retry. `DelayedDeletes` repeats the fences until one member of each chunk has answered. After 10 s
the response names a remaining chunk, and the client fails with `OUTCOME_UNKNOWN` and abandons a lease that the edit granted. Success thus implies the fence.

**Rejected.** An unbounded wait would hold the session's window of request ids, and so stall its other edits. A server that is declared dead proves
nothing, because it may only be cut off from the leader. The fence cannot precede the edit, which may be refused.

**Cost.** One round trip for such an edit. If all three servers of an open chunk are down, deleting or overwriting its file takes effect but reports an error after 10 s,
unless all three are unregistered. A client before 0.3.0 ignores the list, and takes that answer for a success. A session records at most 64 MiB of such lists; a retry beyond that
gets the error. Until all metadata servers are upgraded, a retry does not wait.

**Not part of the promise.** Other clients see the delete when it commits. Expiry from the trash has no caller that it could answer.

**On real processes,** with the chunk servers cut off from the metadata servers: before, the delete succeeded and the next flush was acknowledged, with and without a failover.
Now the delete fails with `OUTCOME_UNKNOWN`, or succeeds once the servers are reachable again, and the flush fails.

**Tests.** In `OpenFileNamespaceTest`, these failed before: `deleteDoesNotSucceedWhileWriterCanFlush`, `overwriteThatCannotFenceAbandonsItsLease`,
`retryAtRestartedLeaderWaitsForFences`, `moveToTrashWaitsForFencesOfRecoveryThatHasJustStarted`, `emptyingTheTrashWaitsForFences` and
`deleteOfLargeTreeDoesNotWaitForUnrelatedFileInTrash`. `LogFormatTest.recordsUnfencedChunksFromVersion6` covers the image.
