# One expiry or S3 deletion stalled every metadata server

**Found by** independent, model-run tests of the metadata group and of S3 writes, on real processes.

**Symptom.** The expiry of one file below 150,000 nested date directories stopped the cluster for minutes. One DeleteObjects of 250 keys with 2,030 directories stopped it for 55 s.

**Cause.** Both edits remove emptied ancestors, and each walked between the root and every ancestor again, so the work was the square of the depth.

**Fix.** Both loops follow parent ids, with constant work per directory, through `Namespace.removeEmptyDirectory`. The date pattern sees only the last four names. Logs of
version 8 replay to the same state, also in linear time. The quota listing, the admin commands and the change feed now answer an unexpected exception with a failure, as other reads do.

Every edit of a file still walks to the root, and renames could nest millions of directories. From log version 9, `TreeHeights` therefore refuses a move or restore that makes a tree deeper than 4,096 levels.

**Cost.** That limit, and up to 32 bytes per directory. A deeper tree from an earlier release stays, and can be moved at its depth.

**Tests.** `DirectoryRemovalTest`, which counts allocated bytes per directory, `TreeDepthTest` and `ChangeWatchersTest`.
