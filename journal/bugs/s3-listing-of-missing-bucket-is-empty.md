# An S3 listing of a missing bucket was an empty success

**Found by** an independent, model-run test of the gateway: `aws s3 sync --delete` with a misspelled bucket erased the local copy.

**Cause.** With a slash in the prefix, the delegation covers only the listed directory, so the gateway did not check the bucket. A missing
directory is an empty listing.

**Fix.** The leader reports a missing bucket when it redeems the signature, if the token covers the listed directory. That adds one
field to a response that is not stored.

**Test.** `S3Test` syncs from a missing bucket, and failed before.
