# After frequent appends, or with the clock set back, a lost write answered for a new one

**Found by** independent, model-run tests of [epochs from the clock](reissued-id-read-as-the-lost-file.md). A file had hundreds of appends in a minute. All metadata servers
started from old directories, and took another append before they detected the loss. `cat` then returned a lost chunk, and true replicas were deleted as surplus.

**Cause.** File id, chunk index and epoch identify a sealed replica. With more than one grant per second, the epoch ran ahead of the clock, so both logs issued the same one.
A clock that a snapshot had restored did the same for new files.

**First attempt.** Log version 6 added a random step only to an epoch that was ahead of the clock. That missed a copy from before the frequent appends, and every new file.

**Fix.** An old copy of a log always continues in a new term. In log version 7 each leader draws one random number for its term, and the clock plays no part. A new file's epoch is one
of 2^30 values. Any other file's first grant in the term takes a step of 1/1024 to 2/1024 of its remaining epochs, at first 3 million or more. The edit names the file that needs no step, so
a rename cannot move that exemption to another file.

**Cost.** Two fields in an edit. The rule is one of chance, also where a correct clock gave certainty. Two terms give new files the same epoch in 3 of 10^9 cases. If both logs step the
same file, they collide in about 1 of 10^6 cases, times the number of appends by which the logs differ at a chunk index. The number of files does not raise those chances. The step shrinks:
by calculation the chance doubles with every 470 terms with an append to one file, and is about 1 in 10^4 after 3,000. A constant step would use up the epochs after 1,300. Until all metadata servers are upgraded, epochs follow the clock without a step.

**Rejected.** No allocation until every registered chunk server has been heard would stop all writes after a restart with one rack down, and would miss servers that only the lost log knew.
Clock bits above random ones do not fit: stored epochs already use 31 of their 32 bits for seconds.
A logged pipeline id per sealed chunk changes three formats, and triples the four bytes that an image has per chunk.

**Tests.** `ReissuedIdTest.keepsLostAppendsApartIfTheyRanAheadOfTheClockAfterTheCopy` and `keepsLostFileApartIfClockIsSetBackToItsSecond` failed before. A lost epoch is now as often the higher one,
which `keepsBothFilesOnSharedHoldersInEitherOrderOfEpochs` covers. `LogFormatTest.appendTakesStepFromVersion7UnlessItNamesItsFile` and `IdAllocatorTest` have the arithmetic.
