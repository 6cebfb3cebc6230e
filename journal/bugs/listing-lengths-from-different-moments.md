# A Hadoop or S3 listing combined lengths that never held together

**Found by** reading. A test that flushes "a" and then "b" between their two queries got the old length of "a" with the new one of "b".

**Cause.** `ResolvedListing` accepted the first round of lengths whose entries had not changed.

**Fix.** With several open files it repeats until two rounds give the same lengths. A length never decreases, so all of them held at the read of the page between those rounds.
After three rounds it returns the last page whose entries were stable.

**Cost.** A page with several live files takes two or three rounds of length queries instead of one.

**Tests.** `ResolvedListingTest.lengthsOfTwoFilesAreFromOneMoment`. The class's other normal cases were checked against two planted mistakes: all fail with logged lengths,
and `lengthAppearsWithEntryCreatedBeforeItsFlush` fails without the second read of the page.

**A limit remains** if some file grows in every round, which is usual with hundreds of live files in one page (`filesThatGrowInEveryRoundHaveLengthsOfTheLastRound`).
Two flushes on different pipelines are ordered only by their writers, and no server learns that order. "a, then b" and "b, then a" leave the same state on every server, so a reader
can exclude a wrong combination only by seeing no change between two rounds. Continuous writers prevent that forever. What remains is to fail such a listing, to suspend the flushes,
which would let any reader stall the recordings, or to send every flush through the leader. Each breaks another guarantee.

**A deleted file.** A live file that was moved into the page and deleted during the last round got its logged length, which can be below an earlier flush. Omitting the entry
looked sufficient, but would drop a path that a writer replaces in every round, which [was a bug before](s3-listing-omitted-replaced-live-file.md). The path is now looked up
once more, and is omitted only if it is gone (`neverListsLoggedLengthOfDeletedFile`).
