# A link with a time range gave 403 in a browser, and its page skipped the start

**Found by** an independent, model-run test in Chromium.

**Cause.** Only `?player` served the page, and the page always began with the last span.

**Fix.** A browser's request without a query is redirected to the page, which starts with the first footage if its link has a range.

**Cost.** None.

**Test.** `PlayerPageTest.linkWithTimeRangeOpensItsPageAtItsStart`.
