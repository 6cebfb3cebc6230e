# A standby that could not record fenced the healthy recorder

- **Found by:** Independent, model-run tests of the recorder and of legal holds.
- **Symptom:** A standby that got SIGTERM before its first byte, or whose encoder exited at once, revoked the primary's
  leases, so nobody recorded. Without a spool, a takeover under a legal hold fenced the writer, and was refused only then.
- **Cause:** The standby's wait ended at the end of its input, and at any flush target, even one before a key frame. An
  append reported the open lease before the hold.
- **Fix:** A standby claims the feed only with a key frame in its own input. Otherwise it drains its spool. Without a spool
  it tries the append first, which now reports a hold before a lease. A takeover with a spool also fences a writer without
  one whose path has a number, and which therefore has another feed name.
- **Cost:** A changed rule in log version 5, and one more request per takeover.
- **Test:** `SpooledRecordCommandTest#standbyThatCannotRecordFencesNobody`, `takeOverThatHoldRefusesFencesNobody` and
  `takesOverNumberedFileFromRecorderWithoutSpool`.
