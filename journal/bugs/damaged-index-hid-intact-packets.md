# One flipped bit in a sealed index made a whole replica unreadable

**Found by** an independent, model-run test of the chunk servers.

**Symptom.** With the indexes of two replicas and one packet of the third damaged, a read failed although every packet was intact twice.

**Cause.** The `log` store had no fallback for its index, which held the only list of a replica's extents.

**Fix.** A replica that is marked corrupt gets its index from a scan, as in the `file` store (`IndexSalvage`). A dedicated file needs no
list. Otherwise the index ends with a second list that has its own checksum. Without an intact one, as in earlier releases, the first list is used only
if it matches the seal's footprint and all its packets are intact and gapless. A rebuilt index is never stored. Searching the segments for the
file's packets was rejected: it could find uncommitted bytes of another chunk.

**Cost.** About 12 bytes per extent, in shared log 3. A later model-run test lost a whole sector, which held both lists of a chunk under
15 MiB. Padding now keeps them 4 KiB apart, which costs up to 4 KiB per replica in the log.

**Tests.** `DamagedIndexTest.servesAllPacketsAfterDamageToAnyByteOfIndex` and `servesAllPacketsAfterLossOfAnySectorOfSmallIndex`.
