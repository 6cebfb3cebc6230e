# `If-Modified-Since` with a replaced file's date got 304

**Found by** an independent, model-run test of the clients. The leader's clock was 60 s behind the previous one's, or Hadoop's `setTimes` had given
the replaced file a future time. No release had this bug.

**Cause.** The [fix for renamed files](date-validated-renamed-file.md) accepted a date after the path's change time. That time is the leader's wall clock,
so it can precede a date that the gateway has sent for an earlier file.

**Fix.** That part is undone: only the exact `Last-Modified` gets 304.

**Cost.** An unchanged file gets 200 for a later date, where RFC 9110 asks for 304. The content is correct.

**Test.** `ManifestDateTest.dateAheadOfLeaderDoesNotValidateReplacement`.

**Still open.** A later date is ambiguous: it is either the client's own time, or the `Last-Modified` of an earlier file at the path. To tell them apart, each change
time must exceed every date that was ever sent. A cluster-wide maximum of all modification times would do so, but it changes how every logged edit is applied,
and one `setTimes` far in the future would make all later files count as modified until then. A maximum per path needs a record of each deleted name. Neither was tried.

| Expected failure in `ManifestDateTest` | What it shows |
|---|---|
| `dateAfterLastChangeValidatesFile` | the cost above |
| `dateAheadOfLeaderDoesNotPermitDeletionOfReplacement` | `If-Unmodified-Since` still accepts such a date, as in all releases. Accepting only the exact date would refuse every request that states the client's own time with 412 |
