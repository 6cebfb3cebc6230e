# A recent manifest ignored `If-Unmodified-Since`

**Found by** an independent, model-run test of the gateway. A resumed download joined two versions of a manifest. No release had this bug.

**Cause.** To avoid a [stale 304](preconditions-answered-wrongly.md), a manifest had no date for 60 s, and a condition without a date holds.

**Fix.** It keeps its date, which is marked as weak: it can refuse a request, but validates none.

**Cost.** None.

**Test.** `ConditionalRequestTest.recentManifestFailsIfUnmodifiedSince`.
