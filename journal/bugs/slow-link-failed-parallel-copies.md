# `get -r` and `put -r` failed on a slow link

**Found by** an independent, model-run test of the connectors. At 1 Mbit/s, `get -r` failed for up to 5 of 8 files. At 2 Mbit/s, `put -r` failed for about 60 of 128 files of 200 KiB.

**Cause.** A chunk server closed a connection on which no whole response had left for 60 s, although the client's other connections only shared the link with it.
And each of 128 uploads sent 128 KiB before it could measure the link, which took longer than `flush.timeout`.

**Fix.** The server closes such a connection after 60 s only while half of its read buffers are in use, and otherwise after 10 minutes.
That alone still failed one of 8 files on real processes: requests waited at the server for longer than their grants lasted. Such a request is now repeated with the newer grant, and a reader with a pending block keeps renewing it.
A recursive copy starts with 2 MiB of such first bytes, and adds about what has completed in the last 2 s.

**Cost.** A paused reader keeps its send queue longer while memory is plentiful. Files of over 16 KiB reach 128 parallel copies only after three rounds.
A Java program that opens that many streams on such a link still gets timeouts, because each stream has its own limit of bytes in transit.

**Tests.** `SlowLinkTest.parallelDownloadsComplete` and `downloadsOutlastTheirGrants`, `CopyLimiterTest`. `SlowLinkTest.parallelUploadsComplete` is the expected failure of the remainder.
