# The player did not repeat its first request, and the status page hid its columns

**Found by** a model's reading, and by an independent, model-run test of the pages in Chromium.

**Symptom.** If the first timeline request failed, the feed's page kept the error, and a past day stayed at "Loading". A link whose range covered the present opened live. On the status page, a camera's long error pushed three columns out of view, and had no time.

**Cause.** Only a running playback repeated requests. The page asked whether the feed was live before it looked at the link's range. Table cells did not wrap.

**Fix.** Both requests are repeated after a failure of the network or the cluster. A range opens at its start. The error wraps, and shows its age.

**Cost.** None.

**Tests.** `PlayerPageTest.repeatsFirstRequestsAfterOutageOfTheNetwork` and `linkWithTimeRangeThatCoversThePresentOpensAtItsStart`, and `FeedPageTest.datesLongErrorOfCameraAndKeepsItsFiguresInView`.

**Still open.** The page cannot play H.265 in MPEG-TS. That needs a later hls.js than 1.5.15, and the build's Maven repository offered none.
