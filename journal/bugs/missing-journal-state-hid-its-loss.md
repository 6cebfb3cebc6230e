# A missing `journal-state` hid the loss of its journal

**Found by** a model-run reading of the chunk server. Replicas that were only in the journal vanished, and the server answered fences as if it had never had them.

**Cause.** A disk without that file counted as new, unless a replica's name had a journal's id.

**Fix.** A local journal, or a replica with packets of version 2, shows that the file has existed. The disk then has lost records, and no external journal is deleted until the next start.

**Cost.** None. A disk with an external journal and no replica file still looks new, like a replaced one.

**Test.** `JournalLossTest.missingStateCountsAsLostRecords`, `JournalDirectoryTest.keepsJournalOfDiskWhoseStateIsDamaged`.
