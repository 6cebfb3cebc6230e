# One expiry edit in a deep tree stalled every metadata server for a minute

**Found by** an independent, model-run reading of the limits, and then measured on the state machine. 250 renames put 512 files
500,000 directories deep. Applying their expiry took 53 processor seconds, which every member and every replay would spend.

**Cause.** Each expired file walks to the root several times, and the scanner limited only the number of files and steps per edit.

**Fix.** An expired file costs the scanner one more step per 128 levels. At that depth an edit has one file, and takes 0.13 s.
Only the leader's choice of files changes, so the log format does not.

**Cost.** Files more than 128 levels below their policy expire more slowly.

**Not covered.** A request by file id still walks to the root, so a token can [use up processor time](one-token-used-all-sessions.md).
A limit on the depth needs the exact height of every subtree, or a traversal per rename that costs as much as these walks.

**Test.** `RetentionScannerTest.expiresFewerFilesPerEditTheDeeperTheyAre`.
