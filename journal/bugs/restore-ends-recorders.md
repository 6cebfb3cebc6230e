# A restore ended the recorders

- **Found by:** An independent, model-run test of the operator's procedures.
- **Symptom:** A recorder with a camera's token exited as soon as the restored server answered. One that had been restarted
  since the backup exited with "was taken over".
- **Cause:** The recorder took a suspended token for a revoked one. The restored feed still belonged to the recorder id in
  the backup, and an empty spool gets a new id.
- **Fix:** The recorder retries while its token is suspended. A feed stores the generation of its last change of owner. After
  a restore, the first recorder that resumes it owns it, unless another is writing.
- **Cost:** A changed rule in log version 5, and a new field in image version 6. A token that was created after the backup is
  unknown, and still ends its recorder.
- **Test:** `RecordThroughRestoreTest`, and `FeedEditorTest#firstRecorderThatResumesAfterRestoreOwnsFeed`.
