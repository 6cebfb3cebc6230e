# A bulk append could wait in vain for a small journal

**Found by** a model-run reading of the chunk server. In a journal of 256 KiB, an append of 64,000 bytes failed after 5 s with "the journal is full".

**Cause.** Destaging freed half of the journal. An append may take a quarter, and bulk must leave 5/16.

**Fix.** While records wait for space, destaging frees three quarters.

**Cost.** More syncs while a journal is blocked.

**Test.** `SmallJournalTest`.
