# `If-Match` failed although the entity tag was current

**Found by** a model's code review, and an independent, model-run test of the clients on real processes.

**Symptom.** A PUT got 412 if the file's modification time was set during the upload, while `HEAD` gave the same tag.

**Cause.** A tag consists of id, epoch and length, and the leader compared id, length and modification time.

**Fix.** For a condition on the tag, the gateway sends the epoch, which the leader compares instead of the time.

**Cost.** None. The old comparison applies until all metadata servers are upgraded.

**Test.** `ConditionalRequestTest.entityTagConditionFollowsOnlyTheEntityTag`.
