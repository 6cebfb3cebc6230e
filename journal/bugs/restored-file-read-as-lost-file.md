# During its recovery, a restored file read as a lost file with the same id

**Found by** reading, in a model-run review, and then reproduced in the simulator and on real processes. A log that had lost edits gave a closed file's id to a recording, while the disks with the closed file were offline.
At a restore of the recording, two servers of its pipeline had only those disks. Readers got the lost file's bytes from them, without an error.

**Cause.** A sealed replica has no pipeline id, so a read of an open chunk [compares the leases](open-file-recovered-from-lost-file.md). For a restored file the leader gave readers the
last epoch of the backup's generation, which matches every lease of that generation.

**Fix.** It gives them the epoch that the restore interrupted, by which the recovery already selects its replicas. A log before version 5 lacks that epoch, and keeps the old rule.

**Cost.** None.

**Test.** `LostLeaseTest.readsRestoredFileInRecoveryFromItsOwnReplicas`.
