# The manual's upgrade loop skipped the chunk servers

**Found by** reading, in a model-run review, and then reproduced on real processes. Step 2 ran directly after the restart of a sole metadata server. `admin status` printed an error, and the loop ended with status 0 and upgraded no chunk server.
With three members it worked, after a SIGTERM and after a SIGKILL of the leader, one run each.

**Cause.** Nothing waited for the last restart of step 1. Without a leader, the status has no `chunk_servers`.

**Fix.** Step 2 starts with `wait-until-safe --metadata`.

**Test.** None in the build. The manual's block was run by a script, with a stub for `ssh`, before and after the change.
