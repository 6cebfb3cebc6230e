# One long path failed the whole list of feed directories

**Found by** a model's code review, and reproduced in a unit test.

**Symptom.** After renames had made a recording's non-ASCII path longer than 4,096 bytes, the list failed with `INVALID_ARGUMENT`.

**Cause.** A copy of the length rule counted characters, and the parser bytes.

**Fix.** `FilePath.isTooLong` and `FilePath.isAtOrBelow` replace the copies of both rules.

**Cost.** None.

**Test.** `FeedDirectoriesTest`.
