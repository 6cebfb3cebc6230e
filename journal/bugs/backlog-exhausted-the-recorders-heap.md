# A backlog exhausted an ingest server's heap

**Found by** an independent, model-run test of the system's limits.

**Symptom.** In an outage, an ingest server ran out of heap with its spools 1.5% full, and again after each restart.

**Cause.** The scan planned the whole spool, with over 100 bytes per key frame. Only the number of files was bounded. The list of gaps also grew with every reconnection.

**Fix.** The scan waits once the plan has 2,048 entries of any kind, provided that the upload has work. The input still goes to the spool. Uploaded gaps are forgotten.

**Cost.** A standby whose writer is that far behind uploads its input, where it used to wait for a full spool. The spool still needs about 250 bytes of heap per data file of 4 MiB.

**Test.** `BacklogTest.needsNoMoreMemoryForLongerBacklog`.
