# After an override of the vote gate, a term was used twice

**Found by** an independent, model-run test of the operator's tools. A member that had missed an election was elected after an
override, in the term that the absent members had used. One of them returned, kept its own entries at the same terms and
indexes, and at the next failover undid every edit since the override, in one variant without any alert.

**Cause.** The override opened the gate with the known term only, and Raft takes entries of equal term and index for equal.

**Fix.** An override first raises the term to the wall clock in milliseconds, as a restore does. A returning member then replaces
its conflicting entries. JRaft cannot undo entries that are applied or in an image, so a member whose committed entries
contradict the leader's marks its state and exits. Its next start moves the state to `damaged/`, and it is refilled.

**Cost.** Terms become large numbers. A returning member may need one more restart.

**Test.** `RolledBackMemberTest.memberThatReturnsAfterAnOverrideTakesTheNewLog`.
