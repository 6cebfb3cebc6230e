# The test of 500 uploads reached the idle timeout

**Found by** repeated runs on overloaded cores with slow syncs. It failed once in four runs with a reset connection.

**Cause.** The test was wrong: its first upload sends nothing while the other 499 start, and after 60 s the gateway rightly ends it.

**Fix.** The test sets `idle.timeout`, which it does not check, to 10 minutes. With a forced delay of 62 s it failed 2 of 2 times before, and passes 2 of 2.

**Cost.** None in the product.

**Test.** `GatewayProcessTest.recordsAndCountsConcurrentUploads`.
