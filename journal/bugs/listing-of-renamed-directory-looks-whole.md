# A listing that raced a rename of its directory looked complete

**Found by** an independent, model-run test of the S3 API, which got an empty listing with status 200. The gateway's own listing
had the same mistake between two pages.

**Cause.** Both took a directory that had disappeared for one without further entries.

**Fix.** S3 checks the bucket again after it has listed. The gateway's listing resets its connection. A bucket that is renamed and
renamed back within one request can still list as empty.

**Cost.** Up to two more reads at the leader for each page of an S3 listing.

**Tests.** `S3Test.listingOfBucketThatIsRenamedIsWholeOrFails` failed before. So did
`ReplacedDownloadTest.abortsListingWhenDirectoryIsRenamedBetweenTwoPages`.
