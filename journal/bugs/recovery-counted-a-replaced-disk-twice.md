# A recovery counted a replaced disk twice

Found by the simulator, in 3 of 20,000 seeds; not shown on real processes. A writer died with an unacknowledged flush on one member. A second member was wiped, and the third
had never received the flush. The recovery copied the flush to the wiped server's new disk and closed the file. Both holders were then wiped, and the visible end of
the file was gone, although the third member had lost nothing. An acknowledged flush would have survived there.

**Cause.** The close needed holders and lost members to add up to three. The wiped server counted as both.

**Fix.** The close needs three holders, or the bytes on every member that has not lost its disk. The log forgets a replaced server's name, so the leader cannot tell
whether a copy is on a lost member's new disk.

**Cost.** One more copy if a member is lost, another lacks the flush or is absent, and no head has shown whether the flush was committed. Without a target for
that copy, the recovery waits with `recovery_waits_for_copy`. Fewer than three servers are usable then, so no writer could flush either.

**Test.** `RecoveryDurabilityTest.recoveredLengthSurvivesLossOfTheHeadAndOfAMemberThatWasWipedBefore`.
