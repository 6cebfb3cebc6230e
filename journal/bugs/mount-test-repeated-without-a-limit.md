# A mount test could repeat forever

**Found by** a model-run stress test that delayed each sync by up to 10 ms, and 2% of them by up to 2 s.
`MountRaceTest.lookupConfirmsNameAfterResolvingOpenFile` had not ended after 9 minutes. Without the delays it needed up to 307 attempts.

**Cause.** The test closes the chunk servers, so that a lookup waits 1 s for the length of an open file, and repeats until two edits
fit into that wait. But the writer sealed its chunk when the servers closed. The length was then known at once, and the two
edits had to overtake one read. The loop had no limit.

**Fix.** The writer has an event loop of its own, which the test blocks before it closes the servers. The loop of attempts has a timeout.
The edits and the assertion are the same. The product did not change, so there is no cost.

**Test.** It passed at the first attempt in 12 of 12 runs with the delays, and in 12 of 12 without. It fails if the lookup does not confirm the name.
