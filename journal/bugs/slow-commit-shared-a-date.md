# After a slow commit, a final date validated the next file

**Found by** an independent, model-run test of [the rule for dates](two-contents-shared-a-date.md). A rename replaced a file in the second of its date, while the metadata servers' `fsync`
stalled for 2.8 s. A read during the stall got the old file with `Last-Modified`, and that date later got 304 and 204 for the new one.

**Cause.** An edit gets its time when it is proposed. The leader stated its present time, and the gateway assumed a commit within 1 s.

**Fix.** The leader states the time of its oldest entry in flight, if it has one.

**Cost.** During such a stall, new files get their `Last-Modified` later.

**Test.** `SlowCommitTest`.
