# After frequent appends, a lost append answers for a new one (open)

**Found by** an independent, model-run test of [epochs from the clock](reissued-id-read-as-the-lost-file.md). A file had 400 appends in a minute. All metadata servers
started from old directories, and took another append before they detected the loss. Reads then returned either append.

**Cause.** With more than one grant per second, the epoch runs ahead of the clock. Both logs then issue the previous epoch plus one.

**Not fixed.** A random step would make a collision only unlikely, and use up the 32 bits of an epoch after a few million appends. A complete fix
logs each sealed chunk's pipeline id and stores it with the replica, which changes three formats. Neither was tried.

**Test.** `ReissuedIdTest.keepsLostAppendApartIfEpochIsAheadOfTheClock`, an expected failure.
