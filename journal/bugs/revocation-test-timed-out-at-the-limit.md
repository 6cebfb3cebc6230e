# Hadoop's test of a revocation timed out at the documented limit

**Found by** a full CI run, in which `FileSystemTest.throwsAccessControlExceptionForRevokedToken` could still read after 60 s. Four earlier runs of that test took 38, 39, 60 and 63 s.

**Cause.** The test was wrong. A grant expires after up to two periods of 30 s. If the test's own edits start the first period, the second ends at 60 s plus the delays of the timers, which is the documented "about 60 s". The test waited exactly 60 s.

**Fix.** It waits 90 s. It checks the type of the exception; `AccessControlTest` checks the expiry, on a simulated clock.

**Cost.** None in the product.
