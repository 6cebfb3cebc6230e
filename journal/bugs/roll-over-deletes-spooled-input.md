# A roll-over deleted spooled input

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** With one-second files on a healthy cluster, recorders died with a `NullPointerException` and lost frames.
  After a SIGKILL in the same window, every later MP4 file lacked its `moov` box.
- **Cause:** The splitter ended one segment and added the next under two holds of the spool's lock. In between, the uploader
  removed the acknowledged segment, stored an index without segments, and deleted the data file in which the next key frame
  began.
- **Fix:** `Spool.replaceLiveSegment` does both under one hold. A stop and the start of another stream had the same gap, and
  use it too.
- **Cost:** None.
- **Test:** `SpoolFaultTest#keepsInputWhileUploaderRunsDuringRollOverAndStop` runs the uploader in the middle of each
  roll-over. `storesEachByteOnceAfterFaultAtEachStep` crashes or fails each write, sync and deletion in turn.
