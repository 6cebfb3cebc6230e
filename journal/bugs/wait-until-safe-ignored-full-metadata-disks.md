# `wait-until-safe` ignored full metadata disks

**Found by** reading, in a model-run review, and then reproduced on real processes. Both followers had `metadata_disk_full`, and the command said that one server may be stopped. After the leader was stopped, `put` failed for lack of space.

**Cause.** It checked only that each member is current.

**Fix.** In a group of several members, two must have space, so that one remains to lead. The others hand the leadership over to it.

**Cost.** A rolling restart of such a group waits until space is freed, also if every member is full.

**Test.** `RedundancyTest.groupIsSafeOnlyIfMemberWithDiskSpaceRemains`.
