# The discard check raises a false alarm in seed 76969 (open, in the checker)

**Found by** the simulator, as `P1-redundant-discard`.

**Cause.** A server got two copies of one chunk. The second displaced the first, and a queued deletion of a duplicate then removed the first. The checker learns of a sealed replica from the
server's report, which had not been sent yet, so it took the server for empty. A replay with a print at that deletion showed an intact sealed primary of the logged version. No byte was given up.

**Why it stays.** The product is right. The checker would have to learn of a copy when it completes, and was not changed.
