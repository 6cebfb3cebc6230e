# After a failover, a camera without its video counted as recording

**Found by** a model's reading of the ingest servers' fixes, and then shown in the simulator.

**Symptom.** If the successor's first session offered only audio, as a camera's can while it starts, the feed was `recording`, and stayed without video for as long as that session lasted.

**Cause.** Only the failed server knew that the camera had had video.

**Fix.** The leader logs that with the assignment (log version 9), and a new receiver expects it. So the state is `bad_stream`, and the receiver reconnects. Another source or a pause clears it.

**Cost.** One more edit per feed. A camera whose video is disabled on purpose needs `feed pause` and `feed resume`; a restart of the server no longer suffices.
A second receiver that has connected before the writer's first flush does not learn of the video.

**Test.** `FailoverLossTest.successorReconnectsUntilCameraOffersItsVideoAgain`.
