# A gateway's pause counted as its peers' idle time

**Found by** an independent, model-run test of the gateway on real processes. All nodes were paused for 45 s, and the peers were silent for 20 s of
running time, with an `idle.timeout` of 60 s. A chunked upload and a download were reset. A tus upload's file was closed, so its follower ended with
status 200 after 4 of 8 bytes.

**Cause.** [The first fix](paused-gateway-timed-out-its-peers.md) restarted only the timeouts that expired within 10 s after a pause. Those that expired
later still included it, and the cache of idle tus sessions used the system clock.

**Fix.** One `PauseDetector` per process measures the running time, in which a pause of 1 s or more counts as 250 ms. It times the idle timeouts of sockets,
of connections without a request and of tus sessions. `PauseTolerantClock` does not fit, because it is confined to an event loop. The grace period
stays, so that input which arrived during a pause is read before a timeout that was nearly due.

Four more timeouts now use the running time. They were found by reading, and not reproduced: the wait for a tus upload's first request (3 s), for its
lease recovery (30 s), for an earlier version of a manifest (60 s), and for the body of a refused request.

**Cost.** A dead peer keeps its connection and its file for longer, by the length of the pause. A process with an HTTP server has one more thread.

**Not changed.** `drain.timeout` limits the gateway's own stop, which a service manager times too, so it includes a pause.

**Tests.** `GatewayPauseTest.ownPauseDoesNotCountAsIdleTime` and `PauseDetectorTest`.
