# A lost lease's flushes were acknowledged while its chunk id was open in the current log

**Found by** reading, in a model-run review, and then reproduced in the simulator. A writer and its chunk servers were partitioned from the metadata servers during a restore, or a start from old directories.
The current log opened a chunk with the same id on other servers. 30 s after the writer's chunk servers had reconnected and the loss was accepted, its flush still succeeded, although no file gets those bytes.

**Cause.** The leader fenced a lost log's replicas under sealed and unlogged chunk ids, but not under open ones. A chunk stays open while its writer is idle, or its recovery waits.

**Fix.** It also fences an unsealed replica of an earlier generation that has another pipeline id than the open chunk. It omits the members of the logged pipeline: the creation of their replica
has ended any other stream, and a fence could displace that replica.

**Cost.** One fence per such replica and term. The replica keeps its bytes and its version, and counts in `unknown_replicas` only once the chunk is sealed.

**Tests.** `LostLeaseTest.fencesLostWriterWhileReissuedFileIsInRecovery` and `fencesLostWriterWhileAppendAfterRestoreIsOpen`.
