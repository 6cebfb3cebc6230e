# A salvage accepted a loss while a journal was offline

**Found by** a model-run reading of `AbsentServers`. `accept-data-loss` closed a file whose flushed bytes were on unmounted journal devices.

**Cause.** The two lists of absent servers had separate conditions, and only one knew journals.

**Fix.** Both share the condition.

**Cost.** To give up a journal, the operator restarts its server with `--format`, or without `journal.directory`.

**Test.** `SalvageTest.acceptsNoLossWhileAJournalDeviceIsOffline`.
