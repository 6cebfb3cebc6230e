# A scan skipped intact packets after 16 unreadable blocks

**Found by** a model's reading of the chunk store, and reproduced on the simulated disk, in both stores.

**Symptom.** An open replica with 100 KB of bad sectors hid up to 1 MiB of intact packets after them. It reported itself as
damaged, so its recovery needed another replica for those bytes.

**Cause.** A read gives up after 16 failed blocks, because a disk can take seconds for each. The scan continued with the next MiB.

**Fix.** The read then takes the rest of its range backwards, up to the first failure.

**Cost.** At most one more failed block per read.

**Test.** `UnreadableSectorTest.findsPacketsAfterLongUnreadableRange` failed before.

**Still open.** Packets between the 16th and the last unreadable block of one MiB are still skipped, as the expected failure
`findsPacketsBetweenUnreadableRanges` shows. Trying every block would make the scan of a dead region 16 times as long.
