# Raft test groups in parallel JVMs could draw the same port

**Found by** continuous integration: `MembershipTest.startGroup` failed once with "`NodeImpl.preVote()` failed". A
model-run test then got the same error in 4 of 10 runs with a forced port collision, and in none of 436 starts without one.

**Cause.** `TestGroup` drew a random port that was free at that moment. The port of a stopped member of a group in
another JVM looked free, and all groups had one cluster id. The other group's leader then replicated its members to the
new server, whose fixture failed on the foreign address. `LoopbackFixture` and the proxy of `RecipeRunner` also took
ports without a reservation, so they could take a stopped server's port, or lose their own.

**Fix.** These fixtures reserve their ports with `PortRange`, as the process tests already did. A reservation outlasts a
stop of the server. Each `TestGroup` has a cluster id of its own. The product did not change.

**Test.** `TestGroupTest.keepsThePortOfAStoppedMemberReserved`.
