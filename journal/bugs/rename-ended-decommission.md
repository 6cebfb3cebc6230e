# A decommissioned chunk server returned to service under another name

**Found by** an independent, model-run test of the operator's tools.

**Cause.** A registration took the decommission only from the record with the same name.

**Fix.** From log version 6 on, it takes that of its own storage id first.

**Limit.** If a replacement registers under the old name first, that removes the old storage id and takes its decommission, as for a wiped disk. A later test showed
that on real processes. It is open (`renamedServerStaysDecommissionedIfAReplacementTookItsName`, an expected failure): the state would have to keep removed storage ids.

**Test.** `LogFormatTest.renamedServerStaysDecommissionedFromVersion6`, whose case for version 5 shows the bug.
