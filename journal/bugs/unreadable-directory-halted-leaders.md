# An unreadable backup directory halted each leader in turn

**Found by** an independent, model-run test of the operator's tools, with one damaged block of a directory.

**Cause.** `Files.list` throws an unchecked exception if a read fails after the directory was opened, and an uncaught exception halts a server.

**Fix.** `DurableFiles.listDirectory` uses a listing that throws only `IOException`. The backups, the audit log and the spools all call it.

**Cost.** None.

**Test.** `DurableFilesTest`.
