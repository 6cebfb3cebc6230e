# A second restore closed a file with bytes that one server held, and counted three replicas

**Found by** an independent, model-run test of restores. An unacknowledged flush had reached only the head. The first restore closed the file before it,
and the second after it. `fsck` reported no problem, and the loss of one disk made the file's end unreadable.

**Cause.** A restore seals each replica with its whole extent, under one version. The second recovery took the longest, and the leader counts sealed
replicas by their version alone.

**Fix.** The recovery tells each shorter replica the extent that it lacks. That replica marks itself corrupt, and the close waits for copies in its place.
Taking the shortest replica instead would drop acknowledged bytes if that one was rolled back.

**Cost.** Such a recovery waits for up to two copies of a chunk. A fence has one more field.

**Tests.** `RestoreTest.secondRestoreCopiesAFlushThatOneSealedReplicaHolds` and `shortSealedReplicaDoesNotCountAfterSecondRestore`.

**Still open.** A short replica that no recovery asks still counts: its server is absent during the second restore
(`shortSealedReplicaDoesNotCountIfItReturnsAfterSecondRestore`, an expected failure), or, by reading, the later backup lists its chunk as sealed.
Not tried: a length in the reports of sealed replicas, which changes the catalog of both stores and the full reports.
