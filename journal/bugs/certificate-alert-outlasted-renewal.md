# `certificate_expiring` outlasted the renewal of a killed chunk server

**Found by** an independent, model-run test of the operator's tools. The alert named the old date for 30 minutes.

**Cause.** Only a deliberate stop withdrew the warning. A chunk server with a valid certificate sent nothing.

**Fix.** Such a server sends one heartbeat 10 s after its start.

**Cost.** One TLS connection to each metadata server for 10 s. A member that misses it keeps the warning for the 30 minutes.

**Test.** `CertificateAlertTest`.
