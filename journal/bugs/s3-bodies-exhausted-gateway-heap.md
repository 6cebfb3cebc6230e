# Stalled XML bodies exhausted a gateway's heap

**Found by** an independent, model-run test of S3 writes. About 510 completions that withheld the last byte of 4 MiB ended the gateway.

**Cause.** Admission counted requests, but not their memory. Bodies and listings were built whole in the heap.

**Fix.** A request reserves heap before it takes it, and gets 503 if the requests together would exceed a quarter of the heap. A body reserves as its bytes arrive, so a header alone takes nothing. The first 64 KiB of each request need no reservation, so small requests and uploads are never refused for it.

**Cost.** With the default heap, about 500 full listings of ordinary keys fit at once.

**Test.** `S3MemoryTest`.
