# Concurrent first viewers of an MP4 exhausted the gateway's heap

**Found by** an independent, model-run test of the gateway: 2,000 simultaneous requests for `?indexed` ended a gateway with 4 GiB.

**Cause.** Each request that missed the cache scanned the file by itself, with 16 threads and 4 MiB of buffers, outside any budget.

**Fix.** Requests for one file take turns, so all but the first find the index in the cache. At most 32 files are scanned at once.

**Cost.** A scan whose reads stall delays the other requests for that file's index.

**Test.** `Mp4IndexerTest.concurrentRequestsShareOneScan` failed before.
