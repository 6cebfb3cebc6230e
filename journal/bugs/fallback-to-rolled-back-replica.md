# A restore closed a file at the length of a rolled-back replica

**Found by** an independent, model-run test of [the fix for damaged sealed replicas](damaged-sealed-replica-blocked-a-restore.md), which caused it.
With one disk rolled back and the first packet damaged on the two others, a file closed at 10,000 of 50,000 bytes, and repair deleted the rest. Other files
stayed in recovery if their intact packets were divided between sealed and unsealed replicas.

**Cause.** The recovery discarded the answers of the sealed replicas when it asked the unsealed ones.

**Fix.** It merges both. A damaged sealed replica also answers with its end, and a shorter unsealed one proves no end.

**Cost.** The answer to a fence has one more field.

**Tests.** `RestoreTest.rolledBackReplicasDoNotShortenADamagedSealedOne` and `mergesDamagedSealedAndUnsealedReplicas`.
