# A decommissioned chunk server returned to service under another name

**Found by** an independent, model-run test of the operator's tools.

**Cause.** A registration took the decommission only from the record with the same name.

**Fix.** From log version 6 on, it takes that of its own storage id first.

**Second case.** A later test of that kind started a replacement under the old name first. That removed the old storage id's record, so the old server was in service when it returned
under another name. From log version 7 on, the state keeps such a storage id with its decommission until it registers again.

An independent, model-run test of that fix found that it undid a `recommission` when the original disks returned under the same name. There the name's state now decides
(`recommissionHoldsWhenTheOriginalDisksReturnUnderTheSameName`).

The replacement itself is decommissioned too, as before, and `server_drained` says so. It cannot be told from the old server with wiped disks, which has the same name and a new storage
id, and must stay decommissioned.

**Cost.** About 20 bytes in the image per decommissioned server that was wiped or replaced.

**Tests.** `LogFormatTest.renamedServerStaysDecommissionedFromVersion6` and `renamedServerStaysDecommissionedIfAReplacementTookItsName`, whose cases for the earlier versions show the bugs.
