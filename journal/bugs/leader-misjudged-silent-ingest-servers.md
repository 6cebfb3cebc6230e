# The leader misjudged silent ingest servers

**Found by** an independent, model-run test of the ingest servers.

**Symptom.** After 18 s without a network, five of six feeds moved. Short pauses of the leader hid a dead server for as long as they recurred. A server that stopped together with the leader lost 1 s.

**Cause.** Only the leader's own pauses extended the deadlines, and without a limit. A server counted as a candidate until it expired, and one that had not found the new leader as absent.

**Fix.** A candidate needs a recent heartbeat. Servers that fall silent together get time to follow the first that returns. A deadline is extended once per silence. A stop waits for servers that may still appear.

**Cost.** A server that dies during an outage of all is replaced up to 10 s after it. A lone server's stop takes up to 5 s longer under a new leader.

**Tests.** `ServerHealthTest`, and the fault `ISOLATE_ALL_SERVERS` of the ingest simulation.
