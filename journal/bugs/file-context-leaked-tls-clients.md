# With TLS, each FileContext call leaked a client

**Found by** an independent, model-run test of the client libraries.

**Symptom.** 100 calls took a process from 48 to 2,820 descriptors, and a longer run ended with "Too many open files".

**Cause.** `FileContext` instances share clients by their `ClientConfig`. Its `TransportSecurity` had no `equals`, and each load of a
file with `tls.ca.file` made a new one.

**Fix.** Two TLS clients are equal if they trust the same certificates.

**Cost.** None.

**Test.** `FileSystemTest.sharesOneClientAmongFileContextsWithTls`.
