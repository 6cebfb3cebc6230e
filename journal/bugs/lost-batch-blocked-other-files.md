# One lost batch in each journal blocked the recovery of every open file

**Found by** a model-run reading of the chunk server, and then an independent, model-run test with one zeroed block in each of three journals.

**Cause.** A gap in a journal marked the end of all its replicas as lost.

**Fix.** If the journal's end is intact, an append after the last gap proves that the gap held neither a later append nor a fence of that replica. A reserved replica has no append, so each batch also stores a Bloom filter of the previous one's replicas, which excludes the others if only that batch is lost. The end is then known, and a recovery merges any hole with the other replicas.

**Cost.** Up to 47 bytes per table, in two fields that release 0.4.0 ignores. A gap of several batches still shortens every replica without a later append, and a replica with a hole counts as shortened after a second restart.

**Test.** `JournalLossTest.lostBatchLeavesOnlyTheEndsThatLaterPacketsProve` and `oneLostBatchShortensOnlyItsOwnReplicas`.
