# A stop of `record` exactly at a change of the video's PID or codec drops one frame

**Found by** an independent, model-run test of the recorder on real processes. SIGTERM came after the old stream's last packet, and a recorder restarted on the same pipe. The old stream's last frame was missing, without a message.
A stop four packets later, or SIGKILL at the same offset, loses none.

**Cause.** Inferred, not traced: the continuation check takes the input for another stream, and the remainder is cut at its last boundary.

**Still open.** No fix was attempted.

**Test.** `PidChangeTest.stopAtChangeLosesNoFrame`, an expected failure. `stopAfterChangeLosesNoFrame` is its control.
