# The last MP4 file kept the index of the whole stream

- **Found by:** A model's reading of the recorder, during an independent test of it.
- **Symptom:** ffmpeg ends a fragmented MP4 with an `mfra` box, which lists the offset of each fragment. The last file of a
  series had that box with the offsets of the whole stream, so a player that seeks by it would read the wrong bytes.
- **Cause:** The parser made the offsets in `moof` boxes relative, but passed this box on.
- **Fix:** In a file that lacks the start of its stream, the box becomes a `free` box.
- **Cost:** Such a file has no index, like the others of its series.
- **Test:** `StreamSplitterTest#removesIndexOfWholeStreamFromLastFile`.
