# A rotation of the audit log hid lines from a reader, and a failing one repeated lines

**Found** as leads by a model-run reading of [the archive](one-token-displaced-audit-events.md), and reproduced in unit tests on real files.

**Skipped lines.** `admin audit` reads the files in name order, and the archive comes before the clients' files. A rotation during the read moved unread lines behind the reader.
Now a reader whose file is gone continues at the archive. The command removes the repeated lines, as it does for those of several servers.

**Repeated lines.** If the archive could not be written, all events went back into the queue, also the administrative ones that had just been written. They were written again each second and
before each part of a read, so a read never ended. Now only the unwritten series is queued again.

**Cost.** Such a reader reads the archive twice.

**Tests.** `FileAuditLogTest.returnsEventsThatARotationArchivesDuringARead` and `writesAdministrativeEventOnceWhileArchivingFails`.
