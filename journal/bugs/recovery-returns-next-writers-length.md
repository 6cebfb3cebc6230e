# `recoverLease` returned a length of the next writer

Found by an independent, model-run check of recorded client histories. Two clients recovered one file. One was cut off between two polls while the
other appended, and it then got 501,000 for a file that was closed at 1,000.

**Cause.** The client took a later epoch for the end of the recovery, and returned the file's current logged length.

**Fix.** The poll names the recovery's epoch, and the leader answers with the sealed length without the chunks of later versions. That is the recovered
length, so nothing more is logged.

**Cost.** One field in the request and one in the response. A leader of an earlier release gives the old answer.

**Test.** `RecoveryTest.lateCallerGetsTheRecoveredLengthAndNotTheNextWriters`.
