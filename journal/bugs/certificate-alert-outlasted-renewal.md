# `certificate_expiring` outlasted the renewal of a killed chunk server

**Found by** an independent, model-run test of the operator's tools. The alert named the old date for 30 minutes.

**Cause.** Only a deliberate stop withdrew the warning. A chunk server with a valid certificate sent nothing.

**Fix.** Such a server sends heartbeats from 10 to 60 s after its start. At first it sent one, and the next test showed that this missed the members that its file does not name.

**Cost.** One TLS connection to each metadata server for a minute. A member that misses all of them keeps the warning for the 30 minutes.

**Test.** `CertificateAlertTest`.
