# After a roll-over, a recording could not outlast the leader

**Found by** an independent, model-run comparison of the manual with that of 0.2.0. No release had this bug.

**Cause.** To shorten the first flush after a roll-over, a new file created its reserves 1 to 3 s later, and so did a writer after a
shortage of servers. A leader that failed in that time left the feed with one chunk, not with 120 s.

**Fix.** The delay is removed, with the assertions of `ReservePlannerTest` and `LargeClusterWriterTest` that demanded it.

**Cost.** When all feeds roll over at once, the worst wait was 186 ms with reserves at once, and 129 ms without ([one run each](../roll-over.md)).

**Test.** `LeaderOutageWriterTest.outlastsOutageThatFollowsRollOver`.
