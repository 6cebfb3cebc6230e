# A bulk append could wait in vain for a small journal

**Found by** a model-run reading of the chunk server. In a journal of 256 KiB, an append of 64,000 bytes failed after 5 s with "the journal is full".

**Cause.** Destaging freed half of the journal. An append may take a quarter, and bulk must leave 5/16.

**Fix.** Once records have waited for space for 1 s, destaging frees three quarters. Without that delay, the extra syncs made running feeds wait over 500 ms in more simulated overloads.

**Cost.** More syncs while a journal is blocked.

**Test.** `SmallJournalTest`.
