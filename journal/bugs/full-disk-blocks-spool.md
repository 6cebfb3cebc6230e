# A full disk kept the spool from being uploaded

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** After an outage had filled the spool's disk, the recorder, its restart and `--drain` all failed with "No space
  left on device". Some kilobytes were missing from the middle of the stream.
- **Cause:** A data file can be deleted only after a new index is stored, and that needed a new file. After a failed
  `splice`, the recorder read the pipe into memory, and lost those bytes at its exit.
- **Fix:** The index is two files with reserved space, which are overwritten in place. Bytes leave a pipe or socket only once
  they are stored, also after a failed write.
- **Cost:** 64 KiB per spool. A copy-on-write file system, and the first start on a version 1 spool, still need some free
  space; the recorder waits for it.
- **Test:** `SpoolFaultTest#uploadsBacklogAfterRestartOnFullDisk`, and
  `SpooledRecordCommandTest#backlogLeavesSpaceOnDiskAndSurvivesFullDisk` on a real file system.
