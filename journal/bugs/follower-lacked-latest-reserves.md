# A follower failed without a leader although its writer continued

**Found by** an independent, model-run test of the promises. If the leader stopped within a second after a writer had logged reserves, followers stalled at the end of the chunks that they knew.

**Cause.** A follower learned of chunks only from the leader, once per second.

**Fix.** After each edit that adds chunks, the writer announces them to the heads of its earlier chunks, which push them to their watches. A head first checks the leader's signature of each pipeline,
so a writer cannot make readers connect elsewhere. As before, only a continuous head's committed flush point raises the length.

**Cost.** One message per earlier open chunk and edit. A head of 0.4.0 ignores it. The follower of a file without any chunk has no head to ask, and needs the leader until its next list, within 250 ms of the first chunk.

**Test.** `ReserveCapacityTest`, `ChunkGrowthTest.headPassesNoUnsignedAddressToFollowers`, and the simulator's leader outage scenario with the mistake `follower-ignores-later-chunks`.
