# The feed's page stayed frozen after an outage

**Found by** an independent, model-run test in Chromium. After a gateway's restart or 6 s without a network, the picture stayed frozen until the user pressed Play.

**Cause.** A fatal error of hls.js, or a failed timeline, was only printed.

**Fix.** After a network error or a status of 500 or more, the page resumes at its position every 2 s.

**Cost.** None.

**Test.** `PlayerPageTest.resumesAfterOutageOfTheNetwork`.
