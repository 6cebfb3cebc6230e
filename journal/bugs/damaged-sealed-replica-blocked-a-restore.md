# After a restore, one flipped bit left a file in recovery

**Found by** an independent, model-run test of restores. A file was open at the backup and closed later. Its three sealed replicas were damaged in
different packets, or its only sealed one was damaged beside two intact unsealed ones. The alert said that no replica exists, and `accept-data-loss`
would have kept no byte.

**Cause.** The search for a sealed replica's last flush point ended at the first damaged packet, and the server answered as if it had no replica.
The recovery ignored unsealed replicas once a sealed one was reported.

**Fix.** The server marks the replica corrupt and answers with its intact extents, which the leader merges as for unsealed replicas. If that proves no end,
the recovery [adds the answers](fallback-to-rolled-back-replica.md) of the members that missed the seal. The search of `accept-data-loss` in sealed chunks had the same gap, and merges too.

**Cost.** The query reads a damaged replica whole.

**Tests.** `RestoreTest.mergesSealedReplicasThatAreDamagedInDifferentPackets`, `recoversFromUnsealedReplicasIfTheOnlySealedOneIsDamaged` and
`waitsIfTheLastPacketOfEverySealedReplicaIsDamaged`, and `RecoveryTest.acceptedLossMergesSealedReplicasThatAreDamagedInDifferentPackets`.

**Still open.** The server probes for intact packets, so it can miss a short one between two damaged ones. If no other replica has that packet, the
recovery waits (`findsShortPacketBetweenTwoDamagedOnes`, an expected failure). Not tried: the scanner of unsealed replicas, which knows no sealed extent.
