# A gateway that was paused for a minute discarded the uploads that had arrived meanwhile

**Found by** an independent, model-run test of the gateway on real processes. The gateway was stopped for 65 s between two HLS segments of ffmpeg with
`-http_persistent 1`. With TLS, 12 of 12 feeds kept 4 of their 10 segments. ffmpeg exited with 0, and the gateway logged nothing.

**Cause.** Both timers for `idle.timeout`, that of `IdleConnections` and Jetty's own, ran on through the pause. At its end they closed connections whose
complete requests were in the kernel's buffer.

**Fix.** `PauseDetector` notices a pause of 1 s or more. A timeout that expires within 10 s after it, or within `idle.timeout` if that is shorter, starts again.
That was incomplete: see [pause-counted-as-idle-time.md](pause-counted-as-idle-time.md).
A check for unread input was rejected: it races with the selector, and misses a peer that the pause has blocked.

**Cost.** After a pause, a dead peer may keep its connection, and its file open, for one more `idle.timeout`. Pauses that are less than 10 s apart suspend the timeout
while they last; the limits on the number of connections still apply. Each HTTP server reads the clock four times per second.

**Not changed.** Beyond `max.requests` idle connections the oldest is still closed without a look at its input. That was only read, not reproduced.

**Tests.** `GatewayPauseTest.ownPauseTimesOutNoConnection` and `PauseDetectorTest`.
