# An overloaded ingest server takes over late

**Found by** a model's measurements of [the ingest servers](../ingest.md): 9.3 s lost on an overloaded machine, where 6 s are allowed.

**Cause.** The loss is the unflushed second, 2.75 s for the detection and the assignment, and the time until the successor's child has connected. Only 1.25 s remain for the last.

**Not fixed.** With one receiver, nobody has the frames from the failure until another connection is open, so no timeout helps against a successor that needs 4 s to connect. A pool of idle children would save only the start of the
process, and would add 12 MB per camera that a server may inherit. It was not built. `--receivers 2` avoids the loss.

**Test.** `ServerHealthTest.takeoverBySlowServerLosesAtMostFiveSeconds` expects its failure.
