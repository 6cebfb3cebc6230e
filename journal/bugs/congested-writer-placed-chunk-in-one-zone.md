# A writer with a congested link could get all replicas of a chunk in one zone

**Found by** [the second run with 2,500 servers](../where-the-time-goes.md). After a zone was killed, one of 18,058 files could not be read. It belonged to the most congested generator.
The run did not record that chunk's servers, so this cause is inferred. The test reproduces it.

**Cause.** Silent servers in two racks exclude their zone, and that outweighs the rule that no zone holds all replicas. A congested writer finds servers silent in two zones, which left only the third.
Repair would have moved the sealed chunk, but the zone failed first.

**Fix.** Only the zone with the most silent servers is excluded. The others' silent servers are still avoided one by one.
If the writer finds running servers silent in every zone, which covers two zones, spanning two outweighs all its suspicions. One-level zones follow the same rules.

**Cost.** If two of three zones really fail at once, a flush waits until the leader has missed their heartbeats. A writer that finds only one of two zones silent still excludes it: that cannot be told from a partition,
in which the feed must go on. Its chunk is marked, and is left or spread within seconds.

**Test.** `ReplicaPlacerTest.silentServersOfTwoZonesDoNotConfineChunkToTheThird` and `congestedWriterGetsTwoZones`.
