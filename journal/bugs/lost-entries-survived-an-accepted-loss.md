# A member kept lost entries after `accept-metadata-loss`

**Found by** an independent, model-run test of the operator's tools. All servers started from old directories, one follower got its
newest directory back, and the operator accepted the loss. The follower then showed the leader's term and index, but held
other entries and could not lead.

**Cause.** The old directories used the terms of the lost entries again, and Raft takes entries of equal term and index for equal.
If the lost log had a later term, it could also win an election.

**Fix.** The command raises the term to the wall clock, and answers after the election. A probe's response names the generation,
which an image stores at once. A starting member that finds a later generation and such a term, and that never followed the leader
with the loss, marks its state and exits. Its next start refills it. Truncating at the first conflict would not do, because a single
lost entry has the term and index of the entry that accepts the loss. The term is raised after that entry, because a higher term
would hide the chunk servers' evidence of the loss from the next leader.

**Cost.** One election and one image per accepted loss, and one more restart of such a member. If the leader crashes between the
entry's commit and the term's sync, the command fails and the term is not raised.

**Test.** `RolledBackMemberTest.directoryWithLostEntryIsDiscardedAfterTheLossIsAccepted`.
