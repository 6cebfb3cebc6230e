# After a restore, the search of a sealed replica stops before its probe offsets (open)

**Found by** an independent, model-run test of restores. One replica could not read 1.5 MB, and the two others ten packets after that range. No packet was lost, but the file
stayed in recovery, and `accept-data-loss` closed it at 1,600,000 of 2,400,000 bytes.

**Cause.** `SealedProgress` stops after 16 read errors, and starts at the same offset in every query.

**Not fixed.** No fix was tried. The probe offsets could be tried whatever the count of errors.

**Test.** `RestoreTest.mergesSealedReplicaBeyondALongUnreadableRange`, an expected failure.
