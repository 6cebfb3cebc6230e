# An S3 listing omitted a key whose live file was replaced

**Found by** an independent, model-run test of [the fix for renamed files](s3-listing-omitted-renamed-live-file.md), which caused it, in 32 of 229 pages.
The listing of a directory that was renamed meanwhile had its closed files without its live ones, also before that fix.

**Cause.** The gateway dropped an entry whose file was gone when it asked for the exact length, and kept the rest of the page.

**Fix.** It lists again, [for a bounded time](listing-page-mixes-two-states.md).

**Cost.** None without such a race.

**Tests.** `S3Test.listingIncludesKeyWhoseOpenFileIsReplaced` and `listingOfRenamedDirectoryHasAllKeysOrNone`.
