# A scan skipped intact packets after 16 unreadable blocks

**Found by** a model's reading of the chunk store, and reproduced on the simulated disk, in both stores.

**Symptom.** An open replica with 100 KB of bad sectors hid up to 1 MiB of intact packets after them. It reported itself as
damaged, so its recovery needed another replica for those bytes.

**Cause.** A read gives up after 16 failed blocks, because a disk can take seconds for each. The scan continued with the next MiB.

**Fix.** The read then takes the rest of its range backwards, up to the first failure. That left the packets between two unreadable ranges,
because each repetition failed at the same blocks. A store now remembers the blocks that failed, and a read tries them last, the oldest failure first. Every fence, every
retry after a read error, and every failed read with a rebuilt index scans again, and gets 16 blocks further in each MiB. Trying every
block at once was rejected: the scan of a dead region would take 16 times as long, and hold up the server's start.

**Cost.** At most one more failed block per read, and up to 2 MiB of heap per disk. A MiB that is mostly unreadable needs up to 16 scans. The limit on
remembered blocks [was too low](failed-blocks-were-forgotten.md).

**Test.** In `UnreadableSectorTest`, `findsPacketsAfterLongUnreadableRange`, `findsPacketsBetweenUnreadableRanges` and the two tests
with repeated scans failed before. The second now verifies the replica once after the load, as a fence does.
