# A hung disk took its whole server out of the cluster

**Found by** two independent, model-run tests, of the recovery and of the chunk store, with writes that block forever.

**Symptom.** After the disk had left service, the server never accepted another leader's term, and was declared dead at the next
failover. It could also never store the chunks again that had been open on that disk.

**Cause.** Leaving service did not complete the futures that waited for the blocked threads. A pending fence or seal kept its slot in the
command count and in its chunk's queue.

**Fix.** A volume tracks its tasks and reads (`PendingOperations`), and fails them when it fails. A queued task then never runs. A blocked
one keeps its packet buffers until it returns, because the kernel may still read them, and its result is dropped. One call that takes 60 s
now fails the disk too: a hung read blocked a fence in the same way. A disk that has hung for 5 s while a new term waits leaves service at once.

**Cost.** Each disk task and each call is added to a set and removed from it, also on the flush path.

**Tests.** `HungDiskTest`: `acceptsNewTermOnceDiskWithPendingFenceIsOutOfService`, `acceptsNewTermWithinSecondsOfHang`,
`storesChunkAgainWhoseFenceWaitsForHungDisk`. `BlockedThreadTest`.
