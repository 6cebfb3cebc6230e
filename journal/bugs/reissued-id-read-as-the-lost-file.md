# A file with a reissued id read as the lost file

**Found by** an independent, model-run test of the operator's tools. All metadata servers started from old directories, and only stale chunk servers were
connected, so a new file got a lost file's id. After `accept-metadata-loss`, `cat` printed the lost file's bytes, and true replicas were deleted as surplus.

**Cause.** Both files had the same id, chunk indexes and first epoch, which is all that identifies a sealed replica. Two appends to one file collided likewise.

**Fix.** In log version 5, a grant raises the epoch to at least the entry's time in seconds. The lost file's sealed replicas then have another version, and
are kept as unknown ones. So is an unsealed one of another lease than its chunk, which is also no source of a read or a copy any more.

**Cost.** By calculation, about 10 bytes per file in an image, and 32 bytes of heap after its load, because files no longer share one array of versions.

**Limit.** The clock was not enough, so log version 7 has [random epochs](epoch-ahead-of-the-clock.md). The epochs can still be equal while the log has an earlier version. A lost replica
at an index where the new file has an empty chunk is deleted; the operator has accepted its loss.

**Test.** `ReissuedIdTest.keepsReplicasOfLostFileApartFromThoseOfNewFile`. Without the first part of the fix both cases fail, and without the second the one with an open lost file.
