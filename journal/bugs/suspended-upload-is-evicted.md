# The trash could evict a suspended resumable upload

**Found by** a model's review of the manual's caveats against the promise that acknowledged bytes stay.

**Cause.** An upload of known length has no name until it is complete, so it waits in the trash while it is suspended. There it counted
like a deleted file, although its offset was acknowledged and nobody had deleted it.

**Fix.** Such an entry has no weight in either eviction rule. It still ends after `trash.period`, as an abandoned upload must.

**Cost.** On a full cluster, abandoned uploads keep their space until then, or until `trash empty`.

**Test.** `UploadEditorTest.suspendedUploadCannotBeEvicted` failed before.
