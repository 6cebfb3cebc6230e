# A refused request above 16 KiB was not audited

**Found by** an independent, model-run reading of the audit log. A token could hide its refused edits and commands by padding them.

**Cause.** The auditor skipped large requests, because their lines could exceed one part of a read of the log.

**Fix.** It records every refusal, with each string cut to 4,096 characters and each list to 64 elements. There is no cost.

**Test.** `FileAuditLogTest.recordsRefusalsOfLargeRequests` failed before.
