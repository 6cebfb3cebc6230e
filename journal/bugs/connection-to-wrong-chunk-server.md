# A writer stayed connected to the wrong chunk servers

**Found by** an independent, model-run test in which chunk servers restarted on each other's IP addresses, and their names followed 5 s
later. A running recorder never flushed again.

**Cause.** The pools keep one connection per address until it is idle. The wrong server refused each request, and each retry kept the
connection alive. Queries and reads had the same mistake.

**Fix.** A connection that is 5 s old closes when the peer refuses its only request, so the next one resolves the name again. Closing it
under other requests would fail them whenever one writer has an outdated pipeline.

**Cost.** At most one more connection per peer and 5 s.

**Tests.** `MovedAddressTest`, for a writer and a reader.
