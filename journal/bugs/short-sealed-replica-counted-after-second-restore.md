# A second restore closed a file with bytes that one server held, and counted three replicas

**Found by** an independent, model-run test of restores. An unacknowledged flush had reached only the head. The first restore closed the file before it,
and the second after it. `fsck` reported no problem, and the loss of one disk made the file's end unreadable.

**Cause.** A restore seals each replica with its whole extent, under one version. The second recovery took the longest, and the leader counts sealed
replicas by their version alone.

**Fix.** The recovery tells each shorter replica the extent that it lacks. That replica marks itself corrupt, and the close waits for copies in its place.
Taking the shortest replica instead would drop acknowledged bytes if that one was rolled back.

**Cost.** Such a recovery waits for up to two copies of a chunk. A fence has one more field.

**Tests.** `RestoreTest.secondRestoreCopiesAFlushThatOneSealedReplicaHolds` and `shortSealedReplicaDoesNotCountAfterSecondRestore`.

## A short replica that no recovery asks

It still counted if its server was absent during the second restore, or if the later backup listed its chunk as sealed.

**Fix.** In each term and on each connection, a chunk server tells the leader the extent of every sealed replica of an earlier generation, newest files
first (`ExtentReporter`). The leader compares it with the log, and has a short one marked corrupt (`ShortReplicas`). It stores nothing per chunk.

**Cost.** Only after a restore or an accepted loss of metadata, and while replicas from before it remain: up to 16 index reads per second and server
until a pass has ended. By calculation a pass over 376,000 replicas takes 6.5 hours, and 2,500 servers give the leader 40,000 lookups per second;
neither was measured. A short replica counts until the pass reaches it, and a chunk server of 0.2.0 makes no pass.

**Rejected.** A length in the full reports changes the catalog of both stores, and slows every failover. A check of only the files that a restore recovered
misses the backup that lists the chunk as sealed.

**Tests.** `shortSealedReplicaDoesNotCountIfItReturnsAfterSecondRestore` and `shortSealedReplicaDoesNotCountIfTheBackupListsItsChunkAsSealed`.

## `fsck` and `wait-until-safe` during the pass

**Found by** an independent, model-run test of that fix, on real processes: both exited with 0 before the pass had reached a short replica.

**Cause.** Nothing told the leader that a pass was unfinished. It could not be awaited either, because every restart and failover began a new one.

**Fix.** A pass ends with an id, which the leader answers once it counts none of the short replicas. Each disk then gets a marker file for the generation
(`CheckedGenerations`), so a rolled-back or returning disk is checked, and a restarted one is not. Heartbeats carry the lowest checked generation. Until it is current,
`wait-until-safe` waits, and `fsck` fails for the chunks on that server. A replica whose index cannot be read is verified and read again, where it used to be skipped.

**Cost.** Those two commands wait or fail for the length of one pass after each restore or accepted loss of metadata.
Five fields in the protocols, and one empty file per disk and generation.

**Tests.** `RestoreTest.reportsUncheckedReplicasUntilAShortOneIsFound`, `restartsDoNotRepeatAFinishedCheckButARolledBackDiskDoes` and
`RedundancyTest.clusterWithUncheckedReplicasIsNotSafe`.

An independent, model-run test of this fix found two ways in which the pass never ended. A server without a working disk reported generation 0; it now has nothing to check
(`serverWithoutWorkingDiskHasNoUncheckedReplica`). And the leader kept a short extent after a copy had replaced that replica on the same server; a later extent now supersedes it
(`checkOfReplicasEndsAfterACopyHasReplacedAShortOneOnItsServer`).

**Still open.** The short replica is replaced only when the pass reaches it (`shortSealedReplicaDoesNotCountBehindManyNewerReplicas`, an expected failure). Only a replica's
index has its extent, so finding it sooner needs more disk reads per second, or the new catalog that was rejected above.

## One stuck file failed `fsck` for others

**Found by** the same model-run test: 30 s after a restore, `fsck` failed for an intact file on the servers of a file that was stuck in recovery.

**Cause.** The leader answers a pass only once it has compared every extent, and that of a chunk in recovery has nothing to be compared with. An earlier answer would store the marker too soon.

**Fix.** Once a pass has delivered its extents, `fsck` counts only the chunks whose extents are pending, unless a disk of that server has failed or returned since.
While the file is stuck, a failover or a new connection still repeats the pass.

**Test.** `fileThatIsStuckInRecoveryLeavesOtherFilesChecked`.

## Replicas that counted as checked

**Found by** the same model-run test: the first on real processes, the others by reading. The simulator reproduced all three.

| cause | fix | test |
|---|---|---|
| A server of 0.2.0 sends no checked generation, and counted as checked | `fsck` counts its replicas as unchecked | `replicasOnAServerOfAnOlderReleaseAreUnchecked` |
| `fsck` examined only the chunks with exactly three sealed holders | it examines all sealed chunks | `reportsUncheckedReplicasOfAChunkWithFourHolders` |
| A pass omits duplicates. A restart promoted a short one on a disk with a marker, and it counted for good | a disk with a sealed duplicate of its primary's version gets no marker, so a restart repeats its pass | `shortDuplicateIsCheckedAfterARestartHasPromotedIt` |

**Cost.** During the upgrade of a cluster that was ever restored, `fsck` fails for the chunks from before the restore until their servers are upgraded and checked.
A disk that had such a duplicate at the end of its pass makes another pass after its next restart.

A duplicate that a replica of another version has displaced does not withhold the marker, because such duplicates can stay for years. If the log needs it, the leader promotes it
and its extent is reported. By reading, a short one escapes that if its primary's disk is lost in a restart before then. That was not reproduced.

**Still open.** `wait-until-safe` does not wait for a server of 0.2.0 (`serverOfAnOlderReleaseIsUncheckedAfterARestoreByThisRelease`, an expected failure). That server never makes a pass, so
the wait would block the rolling upgrade of every cluster that was ever restored. Waiting only after a restore by a newer release needs a new field in the log and the image, which was not attempted.

## A full server

With three servers of which one is full, the recovery waits for its copy. That is intended: the close would show bytes that only two servers hold, and such
a cluster acknowledges no flush either. `recovery_waits_for_copy` says so. Free space ends the wait, and so does `accept-data-loss`, without a loss
(`secondRestoreReportsThatItsCopyWaitsForAFullServer`).
