# A repeated revocation was audited without the token's name

**Found** as a lead by a model-run reading of the audit log, and reproduced in a unit test.

**Cause.** The command has only the token's hash, and the auditor looked its name up in the state. After a first attempt had committed at a leader that then crashed, the retry
found no token, and its line was the only one.

**Fix.** The command also has the name. The auditor takes it if no token has the hash, unless a valid token has that name, so that a caller cannot fake that token's revocation.

**Cost.** One wire field. The retry of an earlier release's client still has no name.

**Test.** `FileAuditLogTest.namesTokenOfRepeatedRevocationUnlessThatNameIsValid`.
