# A flush's timeout was reported as `ALREADY_EXISTS`

Found by a model-run test of deletes, and reproduced in the simulator.

**Cause.** A stream that times out reports the code of its last problem. A chunk server refuses a creation with `ALREADY_EXISTS` if it has a fenced or
stale replica at that index. `put`, the gateway and Hadoop take that code to mean that the path exists.

**Fix.** That code becomes `TIMEOUT`. The message keeps the refusal.

**Test.** `WriterTest.timeoutAfterRefusedChunksDoesNotSayThatTheFileExists`.
