# After an accepted loss, a restart made intact chunks count as missing

**Found by** an independent, model-run test of [random epochs](epoch-ahead-of-the-clock.md). Repair had copied a file with a reissued id to the servers of the lost one. After their restart, `fsck` reported
its chunks as missing, and the leader copied them again. Reads were right.

**Cause.** A starting server prefers the higher version, which is now as often the lost one. A leader had its duplicate promoted only across generations.

**Fix.** It also does so across leases.

**Cost.** None.

**Test.** `ReissuedIdTest.keepsBothFilesOnSharedHoldersInEitherOrderOfEpochs`, which now also counts the copies.
