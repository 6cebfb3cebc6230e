# After a stop, the spool kept acknowledged input on a full disk

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** SIGTERM stopped `record` 51 MB after the stream's last key frame, with all input acknowledged. Another program then filled the disk.
  The restart on the same pipe logged "cannot write to the spool", and read nothing for the 30 s observed. It recorded everything after SIGKILL
  instead of SIGTERM, or with 2 MiB free.
- **Cause:** `Spool.releaseKeyFrameIfFull` needs a fallback checkpoint. Only a flush target carries one, and a remainder gets no flush target. It stops
  being a remainder only after new input is stored, which needs the space.
- **Fix:** A restored remainder gets a fallback at its `previous_end_offset`. With less than 1 MiB free, its start moves there, which frees the input before it.
  A first version also applied the limits of other segments, and lost the key frame of a remainder that fills the spool. `StreamSplitterTest` showed that.
- **Cost:** As after any release of a key frame, the next file's first frames need the previous file, and `record` says so.
- **Test:** `SmallSpoolDiskTest#releasesKeyFrameIfTheDiskFillsAfterAStop`.
