# One lost batch in each journal blocked the recovery of every open file

**Found by** a model-run reading of the chunk server, and then an independent, model-run test with one zeroed block in each of three journals.

**Cause.** A gap in a journal marked the end of all its replicas as lost.

**Fix.** If the journal's end is intact, an append after the last gap proves that the gap held neither a later append nor a fence of that replica. Its end is then known, and a recovery merges any hole with the other replicas.

**Cost.** None. A replica without such an append still counts as shortened, as does one with a hole after a second restart.

**Test.** `JournalLossTest.lostBatchLeavesOnlyTheEndsThatLaterPacketsProve`.
