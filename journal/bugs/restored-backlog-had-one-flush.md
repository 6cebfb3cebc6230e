# After a restart, a full spool stayed full until all of it was uploaded

Found by reading.

**Cause.** Ended segments got a flush target every 4 MiB at a restart, but the live one got one for its whole backlog. Only a flush frees space, so stdin
stayed blocked although the cluster took data, and the source lost what it could not buffer. The recorder also reported an outage after 10 s.

**Fix.** The scan of the live segment sets the same targets, at key frames, or at any boundary of data without a format. A backlog of video without any key
frame still has one target.

**Test.** `StreamSplitterTest.firstFlushAfterRestartFreesPartOfFullSpool`.
