# A restart ignored its second default spool

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** A recorder that had taken over on the same machine was stopped in an outage. Its restart and `--drain` both
  exited with 0, and 6,000 lines stayed on the local disk.
- **Cause:** The second recorder had the default spool `NAME-2`, because the first held `NAME-1`. A restart took the first
  unlocked directory, and looked at no other.
- **Fix:** `record` locks every default spool of the feed that is neither empty nor in use. It continues the most recently
  written one, drains the others beside it, and exits with 0 only when all are empty.
- **Cost:** None.
- **Test:** `SpooledRecordCommandTest#uploadsBacklogOfEveryDefaultSpool`.
