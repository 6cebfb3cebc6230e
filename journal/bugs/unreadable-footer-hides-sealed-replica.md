# After a restore, one unreadable block near a footer hides a whole sealed replica (open)

**Found by** an independent, model-run test of restores, in the `file` store. Each of three replicas had one unreadable block, in a different one of the last three packets.
The file stayed in recovery, the alert said that no member had a replica, and `accept-data-loss` closed it at 0 bytes. The bytes stay on disk.

**Cause.** `IndexFooter` reads the last 36 KiB at once. After that error the server answers "absent, read error", and scans the packets only of a replica that is marked corrupt.

**Not fixed.** No fix was tried. The footer could be read block by block after an error, or the query could fall back to the scan.

**Test.** `RestoreTest.mergesSealedReplicasWithUnreadablePacketsAtTheEnd`, an expected failure.
