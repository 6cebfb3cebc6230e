# An expiry removed a bucket, and deleting the key `a/` removed `a/b/`

**Found by** an independent, model-run test of S3 writes, on real processes.

**Symptom.** After the last object of the bucket `logs-2027-01` had expired, writes got `NoSuchBucket`. DeleteObject of `a/` removed the empty directories below it, also those from `mkdir`.

**Cause.** Retention took any directory with a date's name for a writer's by-product, and the deletion of a directory key shared the rule of DeleteBucket.

**Fix.** From log version 9, `mkdir`, PutObject of a directory key and a feed's definition mark their directory as explicit. An expiry keeps those, and every directory in the root.
The deletion of a directory key takes only S3's implicit directories with it, and else leaves the directory implicit.

**Cost.** Date directories from `mkdir` stay until they are deleted. One from an earlier release has no mark, and is removed as before unless it is in the root.

**Tests.** `DirectoryRemovalTest`.
