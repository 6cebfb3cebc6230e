# A link to a time range revealed which names exist

**Found by** an independent, model-run test of footage by time.

**Symptom.** A recording outside the range got 403 or 200, and a missing name 404. Names are times, so they showed when the camera had recorded.

**Cause.** The path was resolved before any check of the range.

**Fix.** With a limit, a missing path is an empty listing, each error of a name is the refusal of a byte range, and the page looks up no path.

**Cost.** A mistyped path below such a link has an empty timeline.

**Test.** `PlaybackHttpTest.answersLimitedLinkEquallyForExistingAndMissingNames`.
