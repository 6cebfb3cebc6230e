# Gateways numbered a live playlist differently after an hour

**Found by** an independent, model-run test of the code's assumptions.

**Symptom.** Two gateways that were first asked 3 s apart gave one segment the numbers 18,556 and 18,570.

**Cause.** A gateway counted at most an hour before the window, and estimated the rest from the moment of its first request.

**Fix.** It counts all that one listing may hold, nearly 25 hours with the window. Earlier time is estimated in steps of that length, within which gateways agree.

**Cost.** A gateway's first reload of an old playlist reads up to a day's indexes.

**Test.** `LivePlaylistTest.numbersSegmentsEquallyAtGatewayThatStartsHoursLater`.

**Still open.** Numbers differ across such a step, after a spool's late upload, and after a deletion. HLS demands consecutive numbers and a fixed URL, so the stored footage does not determine them: gateways would have to share what they have published. The target duration still follows the longest group, because a constant must cover groups that are yet to come, and players derive their latency from it. `LivePlaylistTest` has these as expected failures.
