# Two old disks of five opened each other's vote gates

**Found by** an independent, model-run test of the operator's tools. An edit committed on A, B and C. A and B were rolled back,
and all but C started. After 2 s they elected a leader, which later erased the edit on C, with only two disks lost.

**Cause.** The gate counted the answers of members that had just started too, once it had waited 2 s for the rest.

**Fix.** A gate opens on three answers from open gates, or on the answers of all four others.

**Cost: availability.** If one of five is down and two or more others restart together, as after a power cut, those wait for it
or for `override-vote-gate`. No safe rule avoids that. The four running members see exactly the same disks and messages
whether A and B are old copies or C simply holds nothing newer, so any rule that elects in the second case elects in the
first. The same argument holds for three members with one down and one restarted. The chunk servers are no witness, because
they learn the log position only after the acknowledgement. It also holds for the directory of a group that has shrunk to one
server: with the old `metadata.addresses`, it equals an old copy from before the group grew again.

**Tests.** `RolledBackMemberTest.twoOldDisksOfFiveWaitForTheOnlyCurrentMember`. `restartedMajorityWaitsForTheStoppedMember` asserts the waits.
