# A restart of the metadata servers hid expiring certificates

**Found by** an independent, model-run test of a certificate renewal, whose first step is that restart. The status then said "healthy"
although the chunk servers' certificates expired within a day.

**Cause.** A chunk server sent its expiry every 10 minutes, and a metadata server keeps it only in memory.

**Fix.** While its certificate is about to expire, a chunk server keeps a connection to each metadata server, and sends every 10 s.

**Cost.** One more idle connection per chunk server, in the last 30 days of a certificate.

**Test.** `CertificateAlertTest` failed before.
