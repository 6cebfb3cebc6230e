# An S3 listing omitted a live file that was renamed within its directory

**Found by** an independent, model-run test of the clients, in 20 of 432 pages with a rename every 50 ms.

**Cause.** The gateway asked for the exact length by path, and dropped the entry if that path was gone.

**Fix.** It asks by file id.

**Cost.** None.

**Test.** `S3Test.listingIncludesOpenFileThatIsRenamedWhileItsLengthIsUnknown`.
