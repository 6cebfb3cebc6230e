# A date validated a file that a rename had replaced

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** After `mv` replaced a file with one from the same second, `If-Range` with the old date got 206 with the other file's bytes,
  `If-Modified-Since` got 304, and a `DELETE` with `If-Unmodified-Since` got 204. An older replacement got 304 and 204 too.
- **Cause:** The date is the file's modification time, which a rename keeps. The preconditions assumed that the date of a path only increases.
- **Fix:** `If-Range` never accepts a date, as RFC 9110 requires for a weak validator. `If-Modified-Since` matches only the exact date.
  Both rules hold for S3, `?follow` and `?indexed` too.
- **Cost:** A download that resumes by date, and not by `ETag`, starts again. `If-Modified-Since` with a date after `Last-Modified` gets 200
  for an unchanged file.
- **Test:** `ManifestDateTest.dateDoesNotResumeRenamedFile` and `olderRenamedFileCountsAsModified`. Two assertions that expected 206 for
  `If-Range` with a date, there and in `ConditionalRequestTest`, now expect 200.
- **Still open:** `If-Modified-Since` misses a replacement of the same second, and `If-Unmodified-Since` any that is not newer. The expected
  failures `renamedFileOfSameSecondCountsAsModified` and `dateDoesNotPermitDeletionOfRenamedFile` show it. A fix needs the time at which a file
  and each of its ancestors got its name, which is a new stored field, and was not tried. Two other designs were rejected without a trial.
  A rename that sets the modification time would undo the times that copy tools preserve. The times of the parent directories change with
  every sibling, so unchanged files would get 412.
