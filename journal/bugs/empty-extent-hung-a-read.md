# A fuzz input of the shared log ran for over 60 s

**Found by** the `log_store` fuzz target. The input passed after a validation was added, and its cause had not been examined.

**Likely cause.** An index with an extent of length 0. `ExtentReader.readBytes` finds that extent for its position, reads no byte, and
repeats forever. The input itself was not kept. With the length check removed from `ExtentMap.appendExtent`, a read across such an
extent did not return within 12 s, and the same read with a length of 5 returned at once.

**Fix.** None was needed: every extent passes that check, and an index that fails it is damage of its replica.

**Cost.** None.

**Test.** `DamagedIndexTest.refusesEmptyExtent`.
