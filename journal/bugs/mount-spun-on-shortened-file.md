# The mount used a core for ever on a file that a restore had shortened

**Found by** a code review, and shown by an independent, model-run test of the clients. A program reopened an `O_PATH` descriptor from before the restore.

**Cause.** The read loop ignored the end of its stream.

**Fix.** That end gives `ESTALE`.

**Cost.** None.

**Test.** `MountTest.handleFailsIfItsFileEndsEarly`.
