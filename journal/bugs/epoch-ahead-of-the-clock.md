# After frequent appends, a lost append can answer for a new one (partly fixed)

**Found by** an independent, model-run test of [epochs from the clock](reissued-id-read-as-the-lost-file.md). A file had 400 appends in a minute. All metadata servers
started from old directories, and took another append before they detected the loss. Reads then returned either append.

**Cause.** With more than one grant per second, the epoch runs ahead of the clock. Both logs then issue the previous epoch plus one.

**Fix.** An old copy of a log always continues in a new term. In log version 6, a file's first grant in a term raises an epoch that is ahead of the clock by a random step
of 32,768 to 65,535. A lost log that stayed in its term took steps of one. One that changed its leader too comes within one of the same epoch in about 1 of 10,000 cases.

**Cost.** One field in an edit, and up to a million file ids in the leader's memory. A step at every grant would use up the 32 bits of an epoch. These last for
about 45,000 terms in which the file is ahead of the clock, and then the step is one again.

**Open: appends that began after the copy.** An independent, model-run test of this fix copied the directory while the file's epoch was behind the clock. 250 quick appends then took the lost log
ahead of the clock. The new grant took no step, fell within their epochs, and `cat` returned a lost chunk. A new file with a reissued id takes no step either. A step at every first grant of a term
would narrow this, but gives up the certainty of the clock for slow appends. It was not tried. `keepsLostAppendsApartIfTheyRanAheadOfTheClockAfterTheCopy` is expected to fail.

**Open: a clock that is set back.** If a snapshot of the machines also restores the clock, a new file can get a lost file's id in the same second, and so its epoch. A random
offset at each creation would make that rare, but would replace the certainty that a correct clock gives by the same small chance, for every start from old directories. The complete fix logs
each sealed chunk's pipeline id and stores it with the replica. That changes three formats, and triples the four bytes that an image has per chunk. It was not built.

**Tests.** `ReissuedIdTest.keepsLostAppendApartIfEpochIsAheadOfTheClock` and `onlyFirstGrantOfTermTakesAStep`. `keepsLostFileApartIfClockIsSetBackToItsSecond` is expected to fail.
