# A test of a renamed directory failed after a pause of 2 s

**Found by** a model-run review of the tests for races. With a pause of 2 s after the rename, as a slow sync causes,
`ManifestDateTest.renameOfDirectoryCountsAsModification` got 304 instead of 200.

**Cause.** The test renames in the second of its date. After 2 s that date is the renamed file's `Last-Modified`, so it
rightly validates the file.

**Fix.** The test requires 200 and 412 of every response that arrives within those 2 s. After a later response with
another status it repeats the whole sequence, and it passes only with both expected statuses. The product did not change,
so there is no cost.

**Test.** It passes with the pause.
