# An open chunk with over 64 damaged ranges per replica was not rebuilt

**Found by** an independent, model-run test of the servers, on real processes. Each of 600 flushed packets had a flipped bit on exactly one server. The file waited with
`recovery_data_missing`, and `accept-data-loss` would keep 191 of them.

**Cause.** `PacketScanner` reported at most 64 extents, because a message holds 512 fence results. No later fence asks for the next ones.

**Fix.** A scan reports up to 65,536 extents, and a message of fence results ends once it has 1 MiB. No message format changes. On real processes, that file now closes with all 600 packets in both stores.

**Cost.** The fence result of a heavily damaged replica has up to 2 MiB, and the leader sorts its extents for each decision.

**Still open.** The bound remains, at 65,536 damaged ranges in each replica of one open chunk. With the default chunk size, that needs packets of at most 512 bytes on average. Without a bound, a fence must name the offset from
which to report, and the leader must merge several answers of one member, between which a rescan can change the extents. That was not built.

**Tests.** `DamagedTailTest.reportsEveryIntactExtentOfHeavilyDamagedReplica` and `ReplicaCommandTest.splitsLargeFenceResultsIntoSeveralMessages`.
`DamagedTailTest.reportsMoreExtentsThanOneMessageHolds` is the expected failure.

**Superseded** by [packet version 2](../packet-format.md), which removed these heuristics.
