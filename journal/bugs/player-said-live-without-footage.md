# The feed's page said "Live" without live footage

**Found by** an independent, model-run test in Chromium: under a frozen picture, and over the old footage of a link. On a stopped feed an error stayed.

**Cause.** The button set the text and loaded a playlist, whatever the feed did.

**Fix.** While live playback is selected, the page reads the timeline every 2 s, says what it finds, and starts when footage arrives.

**Cost.** One timeline request per live viewer in 2 s.

**Test.** `PlayerPageTest.saysThatStoppedFeedIsNotLiveAndStartsWithIt`.
