# A small spool ended the recorder in an outage

- **Found by:** A model's reading of the recorder, during an independent test of it.
- **Symptom:** If the spool filled while the fragment in progress took more than 3/8 of it, `record` exited with "it has no
  boundary within the --spool-size", although the next upload would have made room.
- **Cause:** The check looked only at the bytes after the last boundary, and not at the backlog before it.
- **Fix:** It fails only if nothing is left to upload. A spool that is full without a backlog also flushes before its
  interval has passed. A restored segment has a flush target every 4 MiB, so its upload frees space as it goes.
- **Cost:** None.
- **Test:** `StreamSplitterTest#waitsForUploadIfBacklogAndLargeFragmentFillSpool`.
