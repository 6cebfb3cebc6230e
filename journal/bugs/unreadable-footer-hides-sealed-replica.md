# After a restore, one unreadable block near a footer hid a whole sealed replica

**Found by** an independent, model-run test of restores, in the `file` store. Each of three replicas had one unreadable block, in a different one of the last three packets.
The file stayed in recovery, the alert said that no member had a replica, and `accept-data-loss` closed it at 0 bytes.

**Cause.** `IndexFooter` read the last 36 KiB at once. After that error the server answered "absent, read error", because it scans the packets only of a replica that is
marked corrupt. A damaged index had the same effect in both stores.

Reading that code showed a worse twin, which the simulator confirmed in the `file` store. The extent of a rebuilt index passed for the sealed one. If the index and the
last packet of every replica were unreadable, and a read had marked them corrupt, the file closed short without an alert.

**Fix.**

- After a read error the footer is read without the packets before it.
- A query that finds the index damaged marks the replica corrupt, and is answered from a scan.
- That answer proves the replica's start or end only if the scan found the first or last stored packet (`SealedBounds`).
- While read errors keep an index from being read or wholly rebuilt, `accept-data-loss` waits for 17 answers, as it does for an open replica.

**Cost.** One field in a fence's answer. That wait takes about 50 s, or 4 minutes if unsealed replicas take part in the recovery. A short disk outage during a query marks
an intact replica corrupt, as it does during a read, and repair replaces it.

**Tests.** In `RestoreTest`, `mergesSealedReplicasWithUnreadablePacketsAtTheEnd`, `mergesSealedReplicasWithUnreadableIndexes`, `recoversSealedReplicasWhoseIndexesAloneAreDamaged`,
`waitsIfTheIndexAndTheLastPacketOfEverySealedReplicaAreUnreadable`, `acceptedLossWaitsForRepeatedScansOfASealedReplicaWithoutIndex` and
`acceptedLossWaitsForSealedReplicasThatCannotBeOpened` failed before.

The check of extents after a restore now also finds a damaged index, so those tests pass without the query's mark.
`mergesSealedReplicasWhoseIndexesBecomeUnreadableAfterTheExtentCheck` fails without it.
