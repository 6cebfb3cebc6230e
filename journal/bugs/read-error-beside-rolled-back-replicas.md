# A read error let rolled-back replicas prove the end of a chunk

**Found by** an independent, model-run test of the recovery. Two members were rolled back. The third held every byte, but one sector
was unreadable for 15 s. The recovery closed the file at half of its acknowledged length, without an alert.

**Cause.** One replica with an intact tail proved the end, although another had intact packets beyond that end, behind the read error.

**Fix.** The end is unproven while packets lie behind a read error that no other replica covers. The recovery asks that member again.

**Cost.** If the sector stays unreadable, the file needs `accept-data-loss`, also if those packets were never committed.

**Limit.** A failed checksum before intact packets can be a torn write, so it does not count. Two rollbacks and a flipped bit in the
same packet are the [loss of all three replicas](rollback-of-all-members-went-unnoticed.md).

**Test.** `RecoveryDecisionTest.shortReplicasProveNoEndBeforePacketsBehindAReadError`.
