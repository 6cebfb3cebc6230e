# After a stop, the spool keeps acknowledged input on a full disk (open)

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** SIGTERM stopped `record` 51 MB after the stream's last key frame, with all input acknowledged. Another program then filled the disk.
  The restart on the same pipe logged "cannot write to the spool", and read nothing for the 30 s observed. It recorded everything after SIGKILL
  instead of SIGTERM, or with 2 MiB free.
- **Cause:** `Spool.releaseKeyFrameIfFull` needs a fallback checkpoint. Only a flush target carries one, and a remainder gets no flush target. It stops
  being a remainder only after new input is stored, which needs the space.
- **Suggested fix:** When the spool is restored, give a remainder a fallback at its `previous_end_offset`, so that a full disk can release the input
  before that. No fix was tried.
- **Test:** `SmallSpoolDiskTest#releasesKeyFrameIfTheDiskFillsAfterAStop`, an expected failure. It passes if the stop is left out.
