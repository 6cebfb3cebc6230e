# ListBuckets with a page size got 501

**Found by** reading, and reproduced with aws-cli 1.45: `aws s3 ls --page-size 2` and `--bucket-name-prefix` failed with `NotImplemented`. Without those options, neither
aws-cli nor rclone 1.60 sends such a parameter.

**Cause.** The gateway took every parameter of ListBuckets for another operation.

**Fix.** It supports `max-buckets`, `continuation-token` and `prefix`, and ignores `bucket-region`.

**Cost.** None.

**Test.** `S3Test.awsCliListsAndDownloads`.
