# A server that was cut off from the leader recorded after a pause

**Found by** an independent, model-run test of the ingest servers.

**Symptom.** `feed pause` succeeded while the writer could not reach the leader. The following 40 s of footage were stored.

**Cause.** A server without a leader keeps recording, as it must. It flushed to its open file, and uploaded its spool when it returned.

**Fix.** `FeedStops` tracks the servers that have not acknowledged the loss of a feed. After 2.5 s it revokes the leases of a stopped feed that such a server may hold (log version 9), and the next response states the age of the stop.
The server then cuts its spools at that time plus 3 s. No drain starts before that response. The cut uses the monotonic clock, because a wall clock that has stepped back would delete footage from before the stop.

**Cost.** About 4 s after the stop are still stored, and the fenced file raises `feed_ended_abnormally`. A feed that is resumed before the server returns keeps all its footage.

**Not fixed.** After a change of the leader, or a restart of the ingest server, the spool is uploaded whole. The first needs logged stop times, also of removed feeds, and the second a clock that outlasts the process.

**Test.** `FeedStopTest`.
