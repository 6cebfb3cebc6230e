# A leader that could not serve was never replaced

**Found by** two independent, model-run tests. A leader whose stderr blocked answered no client for 60 s. A leader that was
cut off from all chunk servers or all clients stayed for the 75 s of the fault. No alert named a follower that never caught up.

**Cause.** The event loop logged synchronously. Raft's heartbeats depend neither on that loop nor on the links to clients and
chunk servers, and only the disk and the link to the followers were watched.

**Fix.** `DetachedOutputStream` writes the log on its own thread, and stops waiting for it after 500 ms. Logback's asynchronous
appender would lose the last lines before a halt. `ServiceMonitor` samples the loop and probes the followers once per second.
The leader hands over after 10 s of a stalled loop, or to a follower that the chunk servers or clients reach in its place.
The alert `metadata_server_behind` names a follower that stays behind for 30 s, unless `metadata_server_unreachable` does.

**Cost.** A thread switch per log line, one probe per follower and second, and new wire fields that earlier releases ignore. A
leader that only some of the clients reach stays.

**Tests.** `ServiceMonitorTest`, `LagFindingTest` and `DetachedOutputStreamTest`.
