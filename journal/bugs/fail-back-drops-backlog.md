# A fail-back discarded the spool's backlog

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** A standby without a spool appended to the file of a dead recorder. When that recorder returned with
  `--take-over`, it skipped 4,000 spooled lines, and exited with 0.
- **Cause:** The feed listed two recovered lengths for the file. The recorder took the last for its own progress, although
  that included the standby's bytes.
- **Fix:** The recorder uses the first length. From log version 5 on, the feed lists no second one, which could outlive the
  first.
- **Cost:** A changed rule in log version 5.
- **Test:** `SpooledRecordCommandTest#keepsBacklogAfterStandbyWithoutSpoolHasAppended`.
