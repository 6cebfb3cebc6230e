# A kill inside an MP4 header left a file with a part of that header

- **Found by:** An independent, model-run test of the recorder with kills and drains.
- **Symptom:** `--drain` stored a file of 446 bytes that no player opens, although a recording that is cut before its first boundary is empty. A restart
  without input, or with another encoder, did the same. No frame was lost.
- **Cause:** MP4 counts as truncated only once its `moov` box has shown that it is fragmented, so the restored bytes counted as a complete stream.
- **Fix:** Restored MP4 or Matroska without a first boundary ends at its start. A drain keeps the bytes in the spool, for a recorder that continues the stream.
- **Not changed:** If a running recorder's pipe ends inside the `moov` box, it stores every byte, because the input may be an MP4 without fragments.
- **Test:** `OverlappingFilesTest#storesNoPartialMp4HeaderAfterCrash`.
