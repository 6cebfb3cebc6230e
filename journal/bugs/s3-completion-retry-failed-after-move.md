# The retry of a successful S3 completion failed once its object had moved

**Found by** an independent, model-run test of S3 writes. The response was lost, another client moved the object, and the retry got `NoSuchUpload`.

**Cause.** The only evidence of the completion was the object at its key.

**Fix.** The state keeps the results of the last 10,000 completions (log version 9), and a retry with the same key and parts gets its result from there.

**Cost.** Up to 4 MB of heap on each metadata server.

**Test.** `S3WriteTest.retryOfCompletionSucceedsAfterItsObjectHasGone`.
