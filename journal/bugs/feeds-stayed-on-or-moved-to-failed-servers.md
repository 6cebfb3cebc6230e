# Feeds stayed on failed ingest servers, or moved to them

**Found by** an independent, model-run test of the ingest servers.

**Symptom.** A server without chunk servers kept its feeds, and lost 55 s when it died. One with a hung disk attracted feeds for ever, and a hung standby raised no lasting alert.
A stop or a failover chose the idle server that reached no camera. Trials alternated between two such servers. A dead idle server raised no alert.

**Cause.** The planner knew only a server's load, and of a feed's trials only the last.

**Fix.** `IngestMember` has each server's health, and `ReceiverTrials` every server that a feed has tried. One order of candidates uses both. A slow writer is replaced only by
a receiver whose own upload succeeds, which tells its fault from an outage. A stop takes the next candidate if one fails. The alert `ingest_server_failed` names failed servers without feeds.

**Cost.** A failover avoids idle servers, so the rebalancer moves some feeds again. A server with a stalled spool gets no feed from the rebalancer for 10 min. An outage of the chunk servers
stores some input twice.

**Tests.** `ServerHealthTest`, and the faults `CUT_OFF_CHUNK_SERVERS`, `HANG_DISK` and `STOP_BESIDE_CUT_OFF_SERVER` of the ingest simulation.
