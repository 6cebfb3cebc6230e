# A quota refused the resumed upload of a named feed

**Found by** an independent, model-run test of uploads. In a full directory, a tus upload of known length with `?feed` got 507 for its last `PATCH`, once it had resumed.

**Cause.** The resume rebuilt the file's creation without `is_in_named_feed`.

**Fix.** From log version 9 on, the upload's record keeps it.

**Cost.** One stored field. An upload that was created before that version resumes without it.

**Test.** `UploadQuotaTest.uploadOfNamedFeedResumesAtAnotherGateway`.
