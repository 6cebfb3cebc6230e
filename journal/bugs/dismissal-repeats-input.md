# A dismissed alert made the recorder repeat its input

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** After a kill, `admin dismiss-feeds` and a restart, the files held 1,162,500 bytes for 690,000 bytes of input,
  and the recorder reported that it repeated none.
- **Cause:** The dismissal deleted the feed with its recovered lengths, so the recorder resumed from the old checkpoint in
  its index. A feed that a standby had ended normally lost them too, after a minute.
- **Fix:** A feed with a recovered length is kept for 30 days. A dismissal only clears its alert.
- **Cost:** A changed rule in log version 5, and a new field in image version 6.
- **Test:** `FeedEditorTest#dismissalKeepsRecoveredLength`.
