# The proxy recipe skipped recordings in Matroska

**Found by** an independent, model-run test of daily use. Cameras with G.711 or MJPEG got neither a proxy nor a line in `failed`.

**Cause.** The recipe matched only `*.ts`.

**Fix.** It matches the three containers that are recorded.

**Cost.** None.

**Test.** `RecipeTest.makesProxyOfEachRecordingAlsoAfterRestart`.
