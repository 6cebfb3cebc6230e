# Bulk uploads starved the cameras of their gateway

**Found by** independent, model-run tests of S3 and of HTTP uploads. Beside 64 of them, a camera waited 37 s for a flush.

**Cause.** All streams waited in one queue for the client's buffer, and a feed's batch was ended every 20 ms meanwhile.

**Fix.** `WriteBudget` gives bulk streams 3/4 of the buffer, and those without a known pace 7/8. Among equals, the stream with the fewest buffered bytes is first. A wait for the shared buffer no longer makes a stream bulk at once. In the same runs the camera lagged by 1.1 and 1.5 s.

**Cost.** Bulk streams together buffer a quarter less.

**Tests.** `BufferShareTest`, `WriteBudgetTest`.
