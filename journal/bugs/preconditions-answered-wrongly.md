# Three HTTP preconditions were answered wrongly

**Found by** an independent, model-run test of the gateway: the first once, and the others by reading.

| Symptom | Cause | Fix |
|---|---|---|
| `If-Match` with the current tag got 412, if the tag had no quotes, as some S3 clients send it | only quoted tags were parsed | a single tag may lack them |
| A manifest's `PUT` with `If-Match: *` got 412 if another version appeared during it | the edit named the version that the gateway had seen | the precondition `accepts_any_inode` |
| `If-Modified-Since` got 304 for a newer version of a manifest | the gateway's clock decided that the second had ended, but the leader's gives the time, before the commit | a manifest has no date for its first 60 s |

**Cost.** The new precondition needs log entry version 5, so such a `PUT` gets 503 until all metadata servers are upgraded. A client
that knows only dates downloads a live manifest at each request.

**Tests.** In `ConditionalRequestTest`, two rows of `evaluatesConditionsOfRead`, `wildcardConditionHoldsWhileAnyVersionExists` and
`dateOfRecentManifestDoesNotValidateItsSuccessor` failed before.
