# `certificate_expiring` outlasted the renewal of a killed chunk server

**Found by** an independent, model-run test of the operator's tools. The alert named the old date for 30 minutes.

**Cause.** Only a deliberate stop withdrew the warning. A chunk server with a valid certificate sent nothing.

**Fix.** From 10 s after its start, such a server sends heartbeats to each member until that one answers, or the warning has expired. At first it sent one, which missed the members that its file
does not name. Then it sent six, which missed a member that was paused for 80 s. Later tests found both.

**Cost.** One TLS connection to each metadata server for 10 s.

**Test.** `CertificateAlertTest`.
