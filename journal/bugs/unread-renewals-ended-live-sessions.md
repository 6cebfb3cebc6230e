# While the metadata disks hung, the leader ended a live client's session

**Found by** an independent, model-run test with a history check, on real processes.

**Symptom.** After a hang of 80 s, a client with 8,000 pending edits got `LEASE_LOST` for an idle open file.

**Cause.** The leader stops reading a connection with many pending calls, so its renewals stayed unread. The lease clock needs no disk, and went on.

**Fix.** A session whose last connection the leader has left unread within a lease timeout gets another period. That covers all sessions of a gateway's connection. A client that finds
a leader sends its renewals before its other calls.

**Cost.** A client that dies within a burst of edits loses its leases up to one lease timeout later.

**Test.** `StalledOperationTest.sessionsOfConnectionThatTheLeaderDoesNotReadStayOpen`.
