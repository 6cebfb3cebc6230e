# An edit behind a full window of request ids had no timeout

**Found by** a model-run reading of the client's sessions, and then shown in the simulator.

**Symptom.** Without a leader, and after 16,384 other edits, an edit waited until the end of the outage instead of failing after
`operation.timeout`.

**Cause.** The timeout started when the session passed the edit to the channel. A writer's own edits never time out, so one of them
held the window for the whole outage.

**Fix.** An edit that has to wait for the window gets its deadline at once, and leaves the queue at that deadline.

**Cost.** One timer per waiting edit.

**Test.** `MetadataAccessTest.editTimesOutWhileWindowOfRequestIdsIsFull`.
