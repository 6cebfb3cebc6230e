# One token's events pushed another's out of the audit log

Found by reading.

**Cause.** All tokens shared one series of files, whose oldest was deleted. They also shared the queue of unwritten events, so a flood dropped the
others' events while the disk was slow.

**Fix.** A rotation merges the oldest file into an archive of 64 MiB, which is divided by max-min fairness. The queue has a reserve, of which a token can take half of what is left.

**Rejected.** Files per token would cost a sync per token and second.

**Cost.** 64 MiB more on the disk, twice that during a rotation, which reads up to 96 MiB twice on the audit thread. A bounded log must still drop
the events of a token that exceeds its share.

**Tests.** `FileAuditLogTest.keepsEventOfOneTokenWhileThoseOfAnotherRotate` and `keepsEventOfOneTokenWhileThoseOfAnotherFillTheQueue`.
