# `close` did not wait for the copy of a last replica after two disks had failed

Found as a lead by an independent, model-run test of the recovery, and reproduced in the simulator.

**Cause.** A close waited only if a holder was silent, because a replica that is merely missing may not have been reported yet. A running server with a
failed disk reports its replica as removed, so it was no holder.

**Fix.** The leader remembers the last 65,536 chunks of open files that have lost a replica, and a close waits for those too.

**Cost.** Such a close takes up to 10 s.

**Limit.** The close still returns with one reachable replica after 10 s, or if no copy can start. It cannot rule that out, since two servers may fail just
after its answer. P1 holds, because the bytes were durable on three servers.

**Test.** `PipelineFailureTest.restoresRedundancyBeforeCloseReturnsAfterTwoMembersLostTheirDisks`.
