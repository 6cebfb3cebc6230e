# A late disk or server shortened a file after a restore

Found by an independent, model-run test of the operator's tools. A recording was open at a backup and closed afterwards. Its disks, or its servers,
returned only after the restore. The file closed at length 0 without an alert, and a feed's file was then deleted.

**Cause.** The recovery chose once between asking for sealed replicas and fencing the pipeline. The late replicas were sealed, so they answered the
fence with "absent", and a chunk that every member lacks was taken for one that the lost log had deleted.

**Fix.** `RestoredChunks` chooses again at every step, and never returns from a sealed query to the pipeline. A chunk is left out only while every
registered or connected server has reported all its disks, because the lost log may have moved it to any of them. The longest sealed replica decides,
and one that a later generation wrote under the same index is ignored. The fence keeps the replicas' version, so that a newer backup still matches them.
The restore also no longer waits for a running server whose disks were replaced after the backup: its name counts, not its storage id.

**Cost.** Files that were open at the backup close 2 s later. With a dead server or a failed disk anywhere, they wait for it or for an operator.
A server that was added after the backup and is not running cannot be waited for; the manual says to start those first.

**Test.** `RestoreTest`: `recoversSealedReplicasOnDisksThatReturnLate`, `waitsForDeadServersToWhich…` and `doesNotWaitForRunningServer…`.
