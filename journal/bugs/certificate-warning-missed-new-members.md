# An expiring certificate raised no alert after all metadata servers had been replaced

**Found by** an independent, model-run test of the operator's tools.

**Cause.** A chunk server's heartbeats learned the members only from their own answers, and none is sent for most of a certificate's life.

**Fix.** They go to the members that the server's reports have learned.

**Test.** `CertificateAlertTest.warningReachesMembersThatOnlyTheReportsHaveLearned` checks the sender. The whole path was checked with the tester's script.
