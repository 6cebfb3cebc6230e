# The simulator left a journal disk unformatted

**Found by** seed 204928 of a run of 5,000: after a restore, a salvage waited forever for a server's offline journal.

**Cause.** The fault model was wrong. A snapshot caught a journal disk between its wipe and its format, and a later rollback of the whole server restored that state. A blank directory may be an
unmounted device that holds flushed bytes, so the server must wait, and `journal_failed` tells the operator to mount or format it. The other journal faults end with that format, and the rollback did not.

**Fix.** A rollback ends with it too. The seed then passed on the commit on which it had failed. No check changed.

**Test.** `FaultInjectorTest`.
