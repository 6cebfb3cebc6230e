# A date validated a file that a rename had replaced

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** After `mv` replaced a file with one from the same second, `If-Range` with the old date got 206 with the other file's bytes,
  `If-Modified-Since` got 304, and a `DELETE` with `If-Unmodified-Since` got 204. An older replacement got 304 and 204 too.
- **Cause:** The date is the file's modification time, which a rename keeps. The preconditions assumed that the date of a path only increases.
- **Fix:** `If-Range` never accepts a date, as RFC 9110 (13.1.5) requires for a weak validator. From log version 6, each inode stores when it got
  its name, and a status has the latest such time along its path. `If-Unmodified-Since` accepts a date if it is the file's own, or follows both the
  modification time and that change time. Setting a file's time and a raise of the generation count as changes. This holds for S3, `?follow` and
  `?indexed` too. `If-Modified-Since` accepts [only the exact date](later-date-validated-replacement.md).
- **Cost:** A download that resumes by date, and not by `ETag`, starts again. A later date in `If-Unmodified-Since` takes one more request to the leader. An inode takes
  8 more bytes of heap, and a file 8 more in an image. Files that were named before the upgrade have no change time, and keep the earlier rules.
- **Test:** `PathChangeTimeTest`. In `ManifestDateTest`: `dateDoesNotResumeRenamedFile`, `olderRenamedFileCountsAsModified`,
  `dateDoesNotPermitDeletionOfRenamedFile`, `dateDoesNotPermitRangeOfOlderRenamedFile`, `renameOfDirectoryCountsAsModification` and
  `dateAfterLastChangePermitsRange`. Two assertions that expected 206 for `If-Range` with a date, there and in `ConditionalRequestTest`, now expect 200.
- **Later:** A replacement with the same second still had the same date. [`Last-Modified` now includes the change time](two-contents-shared-a-date.md).
