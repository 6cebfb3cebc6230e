# A gateway's pause published a manifest before its segment

**Found by** an independent, model-run test of the gateway on real processes. The gateway was stopped for 6 s during the upload of a segment that took
1.5 s of running time. The manifest appeared at once afterwards, and a player got half of the segment with status 200, in 3 of 3 attempts.

**Cause.** `RecentUploads` timed the manifest's wait of 5 s with `completeOnTimeout`, which runs on through a pause.

**Fix.** The wait uses the [running time](pause-counted-as-idle-time.md) of `PauseDetector`.

**Cost.** After a pause, a manifest may wait for the rest of the 5 s.

**Test.** `GatewayPauseTest.manifestWaitsForSegmentAfterOwnPause`.
