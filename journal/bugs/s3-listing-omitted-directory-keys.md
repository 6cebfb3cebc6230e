# S3 clients could not delete a tree with keys that end with a slash

**Found by** reading the fix that keeps `a/b/` when `a/` is deleted. Clients delete a tree by deleting each key of its listing, and no listing had `a/b/`.

**Cause.** A listing without a delimiter had only files. That was hidden while the deletion of `a/` took every empty directory below it.

**Fix.** A directory records that S3 has stored its key (log version 9), and such a listing has that key, as in S3. Directories from `mkdir`, and keys that 0.4.0 stored, are still not listed, so they stay until they are named.

**Cost.** None.

**Test.** `S3WriteTest.listsTheDirectoriesThatWerePutAsKeys`.
