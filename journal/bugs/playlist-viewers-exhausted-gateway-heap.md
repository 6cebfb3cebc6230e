# Viewers of a day's playlist exhausted the gateway's heap

**Found by** an independent, model-run test of footage by time.

**Symptom.** 1,000 simultaneous requests for 24 hours ended the gateway with `OutOfMemoryError`, and a camera's upload with it.

**Cause.** Each request held all its files, marks and segments, and admission counted only requests.

**Fix.** `Footage` reserves them in the request's `MemoryBudget`: segments by their duration before any mark is read, files by the page, and marks by the batch of 48 chunks.

**Cost.** With a heap of 4 GiB, about 35 playlists of a whole day are served at once. Further ones get status 503.

**Test.** `S3MemoryTest.refusesLongPlaylistWhileOtherRequestsHoldTheMemory`.
