# MP4 that was cut inside `moov` became a file

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** A pipe gets the first 446 bytes of fragmented MP4. If it ends, `record` stores them as a file and exits with 0, with or
  without a spool. The file also appears if another encoder follows on the pipe, or if `record` is killed and its next input is
  MPEG-TS, or status lines and MP4. A cut in the first fragment stores nothing, and a pipe that ends there gives status 1.
- **Cause:** `FragmentedMp4Parser.isTruncated` requires `isFragmented`, which is set at the end of `moov`.
  [The fix for a crash](crash-left-partial-mp4-header.md) covers only a restored stream that the input does not continue, and
  `StreamSplitter.examineNewInput` takes this input for a continuation because the header is empty.
- **Open:** No fix was tried. Suggestion: count a cut inside a `moov` that precedes all media data as truncated, and look for a new
  stream's start before continuing an incomplete header.
- **Test:** `TruncatedMp4HeaderTest` has three expected failures: the end of the input, an encoder restart, and MPEG-TS after a crash.
  They use a spool.
