# Idle clients kept their token at the limit on recorded responses

**Found by** an independent, model-run test of [that limit](response-limit-deadlocked-clients.md). Nine clients sent 16,000 edits each and stayed idle. A tenth
client of their token then got 10 edits per second, and its recording stalled. No release had this bug.

**Cause.** Only a later edit releases a session's responses, and an idle client sends none.

**Fix.** A client whose last edit ends with more than 64 responses recorded sends an edit without effect. Metadata servers of every release accept it.

**Cost.** One more edit after such a burst. An idle client of an earlier release still keeps its responses until it closes.

**Test.** `MetadataAccessTest.idleClientReleasesTheResponsesOfItsLastBurst`.
