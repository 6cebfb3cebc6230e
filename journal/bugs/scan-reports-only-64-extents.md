# An open chunk with over 64 damaged ranges per replica is not rebuilt (open)

**Found by** an independent, model-run test of the servers, on real processes. Each of 600 flushed packets had a flipped bit on exactly one server. The file waited with
`recovery_data_missing`, and `accept-data-loss` would keep 191 of them.

**Cause.** `PacketScanner` reports at most 64 extents, which bounds a message of fence results. No later fence asks for the next ones.

**Why it stays.** No fix was built. A higher limit only moves the bound, and needs messages that are split by size. A fix would let the fence name the offset from which to report, as a sealed query's
`probe_offsets` do, and let the leader merge several answers of one member.

**Test.** `DamagedTailTest.reportsEveryIntactExtentOfHeavilyDamagedReplica`, an expected failure.
