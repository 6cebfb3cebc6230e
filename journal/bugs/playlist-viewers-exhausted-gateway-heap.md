# Viewers of a day's playlist exhausted the gateway's heap

**Found by** an independent, model-run test of footage by time.

**Symptom.** 1,000 simultaneous requests for 24 hours ended the gateway with `OutOfMemoryError`, and a camera's upload with it.

**Cause.** Each request held all its files, marks and segments, and admission counted only requests.

**Fix.** `Footage` reserves them in the request's `MemoryBudget`: files by the page, segments and each run's first index by their duration before any read, and other marks by the batch of 48 chunks.
A first attempt reserved the segments only after the runs were inspected. The gateway survived, but 1,000 inspections at once left every request unanswered for 200 s.

**Cost.** With a heap of 4 GiB, about 25 playlists of a whole day are served at once. Further ones get status 503.

**Test.** `S3MemoryTest.refusesLongPlaylistWhileOtherRequestsHoldTheMemory`.
