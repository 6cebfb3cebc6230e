# A read of a chunk without any location spun the client's loop

**Found by** the simulator's `no-livelock` check, in one seed of several thousand. No release had this bug.

**Cause.** Since the fix for slow links, a fetch polls while an earlier request is pending. A round without any source has made no
request, so its backoff count was -1, and the shift made the delay 0.

**Fix.** A negative count does not change the timeout.

**Cost.** None.

**Test.** `AdaptiveTimeoutTest`. The failing seed passes with this change alone.
