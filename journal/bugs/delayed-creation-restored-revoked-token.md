# A delayed `createToken` brought a revoked token back

**Found by** an independent, model-run test of the operator's tools. A proxy held the bytes of a Java client's connection. The client's retry created the token, an operator revoked it, and the
proxy then delivered the first attempt. The token read files again.

**Cause.** A command belongs to no session, so only its effect makes a retry harmless. A revocation removed every trace of the token.

**Fix.** From log version 7 on, the state keeps 8 bytes of the hashes of the last 100,000 revoked tokens, and creating one of them fails with `ALREADY_EXISTS`. That also holds across a failover.

**Cost.** Up to 800 kB in the image. A retry whose first attempt succeeded fails if the token was revoked in between. A first version of this fix answered with success, so the audit log showed a valid creation after the revocation.

**Not reproduced.** By reading, a delayed `decommission` or `maintenance start` could likewise follow its own reversal. The tester could not show it for `maintenance start` with the `leasefs` command.

**Test.** `LogFormatTest.repeatedCreationUndoesNoRevocationFromVersion7`, whose case for version 6 shows the bug.
