# `transfer-leadership` insisted on a follower with a full disk

**Found by** an independent, model-run test of the operator's tools. Without an address, the command failed after its timeout, although the second follower was healthy.

**Cause.** It took the first current follower, and repeated that request. A leader refuses to hand over to a member whose disk is nearly full.

**Fix.** Such members are the last choice. A successor that dies between the poll and the request still makes the command fail after its timeout; that was only read, not run.

**Cost.** None.

**Test.** `RedundancyTest.memberWithFullDiskIsTheLastChoiceOfSuccessor`.
