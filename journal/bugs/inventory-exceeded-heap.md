# A server below its replica limit could not load its inventory

**Found by** an independent, model-run test of the chunk server. With 9 million replicas and the default heap, a start ended with "Java heap space".

**Cause.** The load held the file, all names and all replicas together.

**Fix.** The file is read twice. The first pass finds the last record of each name by a hash of 96 bits, and the second passes each name on. A listing passes its names on too.

**Cost.** A second read of the file, from the page cache, and one more hash per name.

**Test.** `InventoryMemoryTest`.
