# One failed write dropped audit events for good

**Found by** reading `FileAuditLog`.

**Cause.** The events left the queue before the write, and the next write moved the stored position past them.

**Fix.** They return to the queue, within its limit of 64 MiB, and are written a second later. A partial write can repeat lines.

**Open.** All clients share 1 GiB, so one token's events can push out another's. A share for each token would need another layout
of the files. `FileAuditLogTest.keepsEventOfOneTokenWhileThoseOfAnotherRotate` is expected to fail.

**Test.** `FileAuditLogTest.keepsEventsThroughAFailedWrite` failed before.
