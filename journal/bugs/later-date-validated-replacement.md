# `If-Modified-Since` with a replaced file's date got 304

**Found by** an independent, model-run test of the clients. The leader's clock was 60 s behind the previous one's, or Hadoop's `setTimes` had given
the replaced file a future time. No release had this bug.

**Cause.** The [fix for renamed files](date-validated-renamed-file.md) accepted a date after the path's change time. That time is the leader's wall clock,
so it can precede a date that the gateway has sent for an earlier file.

**Fix.** That part is undone: only the exact `Last-Modified` gets 304.

**Cost.** An unchanged file gets 200 for a later date, where RFC 9110 asks for 304. The content is correct.

**Test.** `ManifestDateTest.dateAheadOfLeaderDoesNotValidateReplacement`.

`If-Unmodified-Since` had the same mistake in all releases. [Its fix](two-contents-shared-a-date.md) also describes what is still open.
