# A page of a listing showed a state that never existed

**Found by** an independent, model-run test of the clients: a writer created file N+1 and then closed file N, and a page
showed N closed and no N+1. It took no fault in 1 of 2,194 pages, and 24 of 960 had it while the gateway was paused repeatedly.

**Cause.** The client replaced each open entry with a later status, and kept the names of the earlier page. Likewise, `getStatus`
and `openFile` confirmed the path only if the length had changed, so they could show a file as closed at a path that it had left
while open. A lookup on the mount never confirmed the name.

**Fix.** All fields but an open file's length come from one answer of the leader. If a file is longer than its logged length, the
client requests the page again, and resolves the lengths again. A length never decreases, so the first one is a lower bound at the
second page, and is exact if both are equal. Repeating until all are equal was rejected: with many live files it would not end.
`getStatus` and `openFile` also confirm the path after a change of the state or time, and the mount confirms the name of an open file.

Hadoop and S3 cannot mark a lower bound. They first resolved each such file afterwards, one after the other, and listed again without a limit
if one was closed or gone. A length could thus be newer than the names of its page. An independent, model-run test measured 2 to 14 s
for 300 to 1,000 live files on four shared cores, and 18 s under constant deletes. Both now use `ResolvedListing`: it resolves all lengths
concurrently between two reads of the page, and accepts them if the entries are the same. For S3, that covers every directory of a recursive page.

**Cost.** In the Java client, a page with live files takes two rounds of length queries. A file that grows between them is marked
as a lower bound. Hadoop and S3 read such a page twice, and repeat for up to three rounds or 1 s, whichever is longer, while its entries change.
A lookup of a live file on the mount takes one more request to the leader.

**Still open,** in Hadoop and S3:

- If the entries change in every round, the last round is returned, and a length can be newer or older than the names. A file that is
  moved in during the last round and deleted before its length is known has its logged length.
- If some file grows in each of three rounds, [the lengths are from different moments](listing-lengths-from-different-moments.md). An entry that is created and deleted within one round goes unnoticed.

A flush involves only its pipeline, and no server records when it happened relative to an edit or to another file's flush. A reader can thus prove
that all values held at one moment only by reading each twice without a change, and continuous writers prevent that forever. The alternatives are a listing that fails in every
busy directory, or one that suspends the flushes of all its files, which would let any reader stall the recordings.

**Tests.** In `ReplacedFileTest`: `pageWithClosedFileIncludesFileCreatedBeforeTheClose`, `pageMarksLengthThatChangesWhileItsNamesAreRead`,
`statusNeverShowsCloseThatFollowedRename` and `readerNeverShowsCloseThatFollowedRename`. `MountRaceTest.lookupConfirmsNameAfterResolvingOpenFile`.
`ResolvedListingTest`, in which `pageThatChangesInEveryRoundHasLengthFromTheCall` asserts the documented limit.
`FileSystemTest.listingWithResolvedLengthIncludesEntryCreatedBeforeIt` and `S3Test.listingWithResolvedLengthIncludesKeyCreatedBeforeIt`.
