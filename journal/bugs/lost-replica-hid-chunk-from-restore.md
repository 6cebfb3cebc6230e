# A lost replica hid an intact chunk from a restore

**Found by** reading, after a model-run test of [random epochs](epoch-ahead-of-the-clock.md), and reproduced in the simulator. Repair had moved a file with a reissued id to the servers of the lost one,
which then restarted. After the restore of a backup in which one of the two files was open, the one with the lower epoch stayed in recovery, although three replicas were intact.

**Cause.** A starting server prefers the higher version. A fence or a query promoted a duplicate only across generations, so the server answered that it had no replica.

**Fix.** Fences and seals share one rule: a matching duplicate displaces a primary of another generation or lease.

**Cost.** None.

**Test.** `ReissuedIdTest.restoreRecoversEitherOpenFileFromSharedHolders`. Without the fix, the two cases that restore the lower epoch fail.
