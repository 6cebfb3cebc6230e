# The restore of an older backup destroyed bytes that a newer one lists

Found by an independent, model-run test of the operator's procedures, on real processes and without any fault.

A restored recovery closes a file at the last flush in the chunks that its backup lists. Four steps took that length for the truth:

| step | cause | fix |
|---|---|---|
| a recorder's file that closed empty was deleted, with all its later chunks | the rule for files that a recorder opened ahead | it spares a file of an earlier generation (log entry 5) |
| sealed chunks beyond the length were deleted as surplus | the location table keeps no version, so they skipped the check of the generation | their servers report them again, and they are classified like any other |
| a seal cut unsealed replicas | it used the logged extent | it keeps the whole extent if the file has an epoch of a later generation. A stale replica with further bytes counts as unknown |
| a move replaced whole replicas by short copies of the same version | the same | the target of an earlier generation's copy first asks a source for its extent |

Giving the shortened chunk a new version was rejected: three servers would each need two replicas of it, and a decommission would not move the old ones.

**Cost.** One more request per copy of a chunk from before a restore. The cut-off end of a chunk keeps its space until the file is deleted.

**Tests.** `FeedEditorTest.keepsFileThatARestoreClosesEmpty`, and `RestoreTest`, which also restores backups in random order.
