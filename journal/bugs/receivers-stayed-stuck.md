# Receivers stayed stuck, and their spools had no bound

**Found by** an independent, model-run test of the ingest servers.

**Symptom.** A receiver with a hung disk kept the camera's only connection. Feeds that started at the limit of threads never recorded. An outage gave one feed five spools.
Removing the empty next file cost 3 s of footage.

**Cause.** Only the hung thread could end the child. The failure to start a thread was swallowed. Nothing counted retired spools. A lost lease ended the recorder and its connection.

**Fix.** The server's loop kills the child of a stalled or retired receiver. A thread that cannot start is a reported failure with a retry, and any other `Error` ends the process.
`FeedSpools` opens no spool beyond the feed's bound. The assigned writer claims its feed again after a lost lease.

**Cost.** The spools of one feed on one server can still reach twice `spool.size`, because the last one opens with its full capacity.

**Tests.** `ServerHealthTest`, and the check `ingest-resources` of the ingest simulation.
