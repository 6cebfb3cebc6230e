# A feed stalled without a leader after a roll-over or a rise in its rate

**Found by** an independent, model-run test of the promises. A feed of 40 Mbit/s that had just rolled over to a file opened ahead, or had just risen from 4 Mbit/s, stalled within an outage of 115 s and then failed.

**Cause.** The number of reserves followed the file's mean rate of the last 20 s. A new file had no rate, and a rise came too late.

**Fix.** A recording that cannot replace its reserves stays in its chunk, up to 16 times the chunk size, so two chunks last at any rate. [reserves](../reserves.md) compares the options.

**Cost.** Chunks of up to 1 GiB after an outage, and the field `CreateReplica.expected_bytes`. That entry lists the rest.

**Test.** `ReserveCapacityTest`, `ChunkGrowthTest`, and the simulator's leader outage scenario with the mistake `chunk-never-grows`.
