# A start deleted the journal if `journal.directory` was `DATA_DIRECTORY/journal`

**Found by** an independent, model-run test of the chunk server. After a restart of three servers, 2 MB of flushed bytes were gone.

**Cause.** A load deleted every `journal/*.journal` that its state did not list as local, also if that state was damaged. In `journal.directory` a start deleted every `*.journal` that no disk listed, also that of another server or program.

**Fix.** A server deletes only what it has recorded as its own. `journal-state` lists a journal as unused before its creation and until its deletion. For the journals of a replaced disk, `JournalCleaner` keeps an empty file with the storage id beside each external journal.

**Cost.** One more write of `journal-state` per new journal, and two fields that release 0.4.0 ignores. A journal stays on its device if all disks of its server are replaced, or if a local journal loses its state.

**Test.** `JournalReturnTest.keepsJournalsThatItsStateDoesNotList`, `JournalDirectoryTest`.
