# After a restore, a server with its old directory exited, and `set-members` waited for it

**Found by** `BackupRestoreTest.restoreReusesNoFileIdAndKeepsNewerReplicas` on an overloaded machine, where `admin set-members` did not
exit. That run left no node logs. A script with separate processes showed the same wait without any load, by starting the old
directory only after the restored server served.

**Cause.** The [fix for accepted losses](lost-entries-survived-an-accepted-loss.md) stops a starting member that finds a later
generation and a term of the wall clock. A restore has both, once the chunk servers have reconnected. The test usually
started the member before that. Otherwise the member exited at the leader's first request, and the command waited 30 minutes for it.

**Fix.** The member records where its obsolete log ends, and stops only for a request whose index lies within that log. Only there
can entries pass for equal. A restored log starts far beyond it, so the leader sends an image, which replaces the log and the state.

**Cost.** A directory that an image replaces is not kept in `damaged/`, as before the earlier fix.

**Test.** `BackupRestoreTest.serverWithOldDirectoryJoinsAfterTheRestoredServerServes` forces the order.
