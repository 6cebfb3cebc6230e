# MP4 that was cut inside `moov` became a file

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** A pipe gets the first 446 bytes of fragmented MP4. If it ends, `record` stores them as a file and exits with 0, with or
  without a spool. The file also appears if another encoder follows on the pipe, or if `record` is killed and its next input is
  MPEG-TS, or status lines and MP4. A cut in the first fragment stores nothing, and a pipe that ends there gives status 1.
- **Cause:** `FragmentedMp4Parser.isTruncated` requires `isFragmented`, which is set at the end of `moov`.
  [The fix for a crash](crash-left-partial-mp4-header.md) covers only a restored stream that the input does not continue, and
  `StreamSplitter.examineNewInput` takes this input for a continuation because the header is empty.
- **Fix:** MP4 without a boundary also counts as truncated if it ends before the box after `ftyp`, or inside its first `moov`. The end of the input
  and the start of another stream then discard it. A `moov` box after the media data follows a boundary, so such a file keeps every byte.
- **Cost:** Status lines that directly follow the partial `moov` box are discarded with it, as after a partial fragment.
- **Test:** `TruncatedMp4HeaderTest`: the end of the input, an encoder restart, and MPEG-TS after a crash.
