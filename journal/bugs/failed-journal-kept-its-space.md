# A failed journal kept its space on the device

**Found by** an independent, model-run test of the chunk server. After an outage of 15 s the new journal met `ENOSPC`, and `journal_failed` stayed.

**Cause.** The deletion was tried once, during the outage. An idle stream also kept the journal in use, and the delay before a return to the device only ever grew.

**Fix.** `UnusedJournals` repeats the deletion until it succeeds, also after a restart, and frees the file in steps, so that the device does not count as hung. Replicas leave a failed journal once they are destaged. The delay starts anew after 10 minutes without a failure.

**Cost.** None.

**Test.** `JournalReturnTest`.
