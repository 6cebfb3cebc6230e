# A standby with a non-blocking stdin fenced the recorder

**Found by** an independent, model-run test of the clients.

**Symptom.** `record --flush-bytes --take-over` on an empty pipe with `O_NONBLOCK` ended the healthy recorder, and used a whole core.

**Cause.** A read of no bytes counted as the first input.

**Fix.** Such a read waits in `poll`.

**Test.** `RecordCommandTest.standbyWithEmptyNonBlockingInputFencesNobody`.
