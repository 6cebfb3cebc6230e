# Two Raft test set-ups assumed fast syncs

**Found by** a model-run repetition of the Raft tests on two to four cores, with random delays of up to 1 s in syncs and with
pauses of the JVM. Five of 832 tests failed, and none of 704 without the delays.

| Failure | Cause | Fix |
|---|---|---|
| `NoSuchElementException` in `MembershipTest` and `DiskFaultTest` | `TestMember.hasPurgedLog` read the first segment of a member that had none yet | Such a log is not purged |
| Two downloads in one term in `ImageDownloadTest` | By reading, the leader finished another image during the download, and purged the entry that the follower needed next | The follower starts once no image is due |
| A leader that had changed in `DiskFaultTest` | The members measure their disks at different times, so the leader rightly handed over to one that still reported space | The leader's disk fills last |

The product and the tests' assertions did not change.
