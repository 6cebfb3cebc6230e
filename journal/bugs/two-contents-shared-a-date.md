# A date validated other content at the same path

**Found by** independent, model-run tests of the gateway and the clients. The live file was found by reading.

| Case | Wrong answer with the earlier content's date |
|---|---|
| a file is read through S3, deleted and created again in one second | 304, 206 |
| a live file is read through S3, and grows and closes in the second of its last logged edit | 304 |
| a rename replaces a file with one of the same second | 304, 206, 204 |
| a file with a time in the future is read through S3 and replaced | 206, 204 |
| a leader whose clock is behind replaces a file | 206, 204 |

**Cause.** Responses carried dates that a later content of the path could also get, or precede.

**Fix.** `ModificationDate` holds one rule for all reads and edits. The date of a path is the later of the modification time and the
[change time](date-validated-renamed-file.md). It is sent, and validates, only after its second has ended on the clocks of both the leader and the gateway. S3 must always
send a date, and until then sends an earlier one. A later date in `If-Unmodified-Since` must also exceed the leader's lag. The leader states the change time and
its clock in its answer to the open, so a download needs no further request.

Keeping the modification time as `Last-Modified`, and refusing that date for a moved file, was rejected: the AWS SDK for Java resumes a download with
`If-Unmodified-Since` and the object's own date, and would get 412 for every moved file.

**Cost.**

- `Last-Modified` of a moved or restored file is the time of that event, so `curl -R` and `aws s3 cp` give the copy that time. Listings keep the modification time. So does
  rclone, through `x-amz-meta-mtime`.
- A new file has no valid date for up to 2 s, instead of 1 s.
- `InodeStatus` has a new field. With an older leader, only the modification time and the gateway's clock decide.

**Tests.** In `ManifestDateTest`, `dateFromS3DoesNotValidateRecreatedFile`, `renamedFileOfSameSecondCountsAsModified` and
`dateAheadOfLeaderDoesNotPermitDeletionOfReplacement` were expected failures. `dateFromS3OfLiveFileDoesNotValidateItsLaterContent` and `ModificationDateTest` are new. Two tests
required a time that a client had set as `Last-Modified`. One now requires it as `x-amz-meta-mtime`, and the other requires that a moved file's own date validates it.

**Still open.** A leader whose clock is behind dates a replacement too early. Once the clock is correct again, the replaced file's date looks like a client's own later time.
The two requests are identical, and so is the stored state, so every rule answers one of them wrongly:

| Header | Rule for a later date | Wrong answer | Expected failure |
|---|---|---|---|
| `If-Modified-Since` | modified | 200 with the right content, where RFC 9110 asks for 304 | `ManifestDateTest.dateAfterLastChangeGetsWholeFile` |
| `If-Unmodified-Since` | unmodified, because the other rule refuses every client that states its own time | success after such a replacement | `ModificationDateTest.dateOfReplacedFileDoesNotValidateAfterLeaderHasCaughtUp` |

The same holds for a date that no `Last-Modified` carried: a listing shows a time that a client has set in the future, and `If-Unmodified-Since` accepts it for the replacement
(`ManifestDateTest.futureTimeFromListingPermitsDeletionOfReplacement`). Refusing future dates would only postpone that until the time has passed.

A leader that is behind can also give the replacement the very second of the replaced file. Change times that never decrease would tell all these cases apart. That was not built: after one
leader with a clock far ahead, every later change would be dated in the future, and no date would validate until then.
