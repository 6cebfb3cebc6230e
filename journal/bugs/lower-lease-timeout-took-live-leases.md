# A lower lease timeout took the leases of live writers

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** The metadata servers restarted with `lease.timeout` 10 s in place of 120 s. A connected recorder whose source was quiet
exited with "lease lost".

**Cause.** A client learns the timeout once, with its session, and renews four times per timeout. A new leader applied its own setting
to all sessions.

**Fix.** The edit that opens a session logs its timeout, and a leader uses the longer of that and its setting. Telling clients the new
value would not do: the first renewal comes too late, and older clients ignore it.

**Cost.** One field in log entry 5 and image 6. A lower timeout applies only to new sessions. A session from before all members read
version 5 has no logged timeout, and gets the leader's.

**Test.** `MetadataAccessTest.sessionKeepsItsLeaseTimeoutAfterRestartWithLowerOne`.
