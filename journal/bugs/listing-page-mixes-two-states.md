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
The Hadoop adapter lists again if a file was closed while it waited for that file's length.

**Cost.** A page with live files takes two rounds of length queries, each of at most 1 s. A file that grows between them is marked
as a lower bound, for which Hadoop and S3 call `getStatus`. A lookup of a live file on the mount takes one more request to the leader.

**Still open.** Hadoop and S3 cannot mark a lower bound, so the length of such a file is newer than the names of their page.
An S3 page can thus still show a final length without the next file. Listing again until no file has grown would not end.

**Tests.** In `ReplacedFileTest`: `pageWithClosedFileIncludesFileCreatedBeforeTheClose`, `pageMarksLengthThatChangesWhileItsNamesAreRead`,
`statusNeverShowsCloseThatFollowedRename` and `readerNeverShowsCloseThatFollowedRename`. `MountRaceTest.lookupConfirmsNameAfterResolvingOpenFile`.
In `FileSystemTest`: `listingWithFinalLengthIncludesEntryCreatedBeforeTheClose`, and the expected failure
`listingWithFlushedLengthIncludesEntryCreatedBeforeTheFlush`.

An independent, model-run test of this fix measured its cost with 300 to 1,000 live files in one directory, on four shared cores. The slowest Hadoop
listing of a run took 2 to 14 s instead of about 1 s, and that of S3 5 to 10 s, because both resolve each growing file in turn.
