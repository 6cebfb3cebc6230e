# With the clock set back, a lost open replica answered for a new file

**Found by** an independent, model-run test of [epochs from the clock](reissued-id-read-as-the-lost-file.md). The metadata servers started from old directories with
their clocks an hour back. While the new file's servers were down, its reads returned the lost file's bytes.

**Cause.** Only a version below the chunk's lease counted as a lost file's. The same rule also rejected a valid lagging replica of a chunk that 0.2.0 had recovered after a restore.

**Fix.** `IdAllocator.areOfDifferentLeases` compares in both directions, and exempts the version that 0.2.0 gave such chunks.

**Cost.** None.

**Tests.** The cases of `ReissuedIdTest` with a shifted clock, and `IdAllocatorTest`.
