# After a start from an old metadata directory, new files read back as lost ones

Found by an independent, model-run test of the operator's tools. The metadata server started on an old directory, and logged some edits before the
chunk servers started. No alert was raised, new files got the ids of lost files, and reads returned the lost files' bytes.

**Cause.** The only evidence of a loss was a log position ahead of the leader's current one. The log had passed it again, and a restarted chunk server
remembers only the position at which it accepted its last term.

**Fix.** A chunk server's greeting has its greatest file id. At a server's first contact in a term, `LostEditDetector` compares that id and the
position with the state at the start of the term, so later edits hide nothing. A replica with a file id or a lease epoch that the log has not
issued is evidence too. A deposed leader sees the same evidence, so it is logged as a loss only after a quorum has confirmed the leader.

**Cost.** One field in the greeting. A cluster that already holds such replicas raises `metadata_loss` after the upgrade.

**Limit.** A change of the leader still hid the loss; see [early-failover-hid-metadata-loss.md](early-failover-hid-metadata-loss.md).

**Test.** `MetadataLossTest.detectsLossThatTheCurrentLogPositionDoesNotShow` and `deposedLeaderReportsNoLoss`.
