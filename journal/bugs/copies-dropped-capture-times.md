# S3 copies and saved clips dropped capture times

**Found by** an independent, model-run test of the S3 API, and a review of `clip --save`.

**Symptom.** After a change of a recording's `Content-Type`, a clip of its time gave 404, and the footage appeared at the time of the copy. A saved clip was dated the same way.

**Cause.** Both wrote only the bytes.

**Fix.** Every copy of the S3 API, also through parts, stores the marks of its source. A saved clip passes through the remuxer one group of pictures at a time, each after its mark.

**Cost.** A copy reads one index per chunk. A saved clip opens one stream per group of pictures, and has no times if any of its footage is estimated.

**Tests.** `S3CopyTest.copiesKeepCaptureTimes` and `SavedClipTest`.
