# The tests of a gateway's pause could outlast its lease

**Found by** reading, in a model-run review. No unchanged run had failed.

**Cause.** The tests were wrong. They stop a gateway for 6 s, its lease lasted 10 s, and it renews every 2.5 s. A further delay on a busy machine rightly expires the lease, and the upload gets 409.

**Fix.** The three tests moved unchanged to a class whose cluster has a lease timeout of 5 minutes. With a forced delay of 5 s before SIGCONT, `manifestWaitsForSegmentAfterOwnPause` failed before and passes. A delay of 3 s failed no test.

**Cost.** Two more small clusters in the build.

**Test.** `GatewayPauseTest`.
