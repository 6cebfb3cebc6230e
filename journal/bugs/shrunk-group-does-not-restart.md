# A group that has shrunk to one server does not restart with its old configuration

Found by the black-box runs. The server exits with a message that names the remedy: list only that server in `metadata.addresses`.

**Why it cannot start.** Take two histories. In the first, the group A, B, C shrinks to A, and all stop. In the second, A's directory is copied at that point, the group grows to A, B, C
again and acknowledges edits, A's directory is replaced by the copy, and B and C are cut off from A. A has the same directory, the same configuration and no answer from a peer in both.
If it leads in the first, it leads beside B and C in the second, although only one of three disks was lost. The changed configuration is the only input that is outside the directory.

**Considered.** A marker that the shrink writes is in the copy too. Probing the configured peers helps only while the removed servers still run.

**Fix.** `set-members` refuses a shrink to one server until that server has restarted with only itself in its configuration. It is the same step and one more restart, but
the operator now meets it while the group works, instead of at the next outage.

**Test.** `MembershipTest.shrinksToOneMemberOnlyIfThatMemberCanRestart`.
