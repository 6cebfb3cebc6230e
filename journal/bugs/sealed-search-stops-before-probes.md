# After a restore, the search of a sealed replica stopped before its probe offsets

**Found by** an independent, model-run test of restores. One replica could not read 1.5 MB, and the two others ten packets after that range. No packet was lost, but the file
stayed in recovery, and `accept-data-loss` closed it at 1,600,000 of 2,400,000 bytes. The simulator showed it in both stores.

**Cause.** `SealedProgress` stopped after 16 read errors, and started at the same offset in every query. Its limit of 64 extents had the same effect.

**Fix.** Both limits end only the blind search. The offsets that the leader names are always probed, and it names each end of the merged prefix in turn.

**Cost.** One more query, and one more read in every later one, per gap that the search skips.

**Tests.** `RestoreTest.mergesSealedReplicaBeyondALongUnreadableRange` and `mergesSealedReplicasWithMoreExtentsThanASearchLists` failed before.
