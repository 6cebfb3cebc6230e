# An archive of clips was split, and lost bytes

- **Found by:** An independent, model-run test of the recorder's fixes. No release had the bug.
- **Symptom:** With a spool, `record` stored a tar stream of two clips in three files. If the first clip ended inside a cluster,
  24,397 bytes were in no file. The exit status was 0.
- **Cause:** The search for a header after status lines accepted one after any data, and the next header counted as a restart
  of the encoder.
- **Fix:** A first header starts a stream only if no zero byte precedes it.
- **Cost:** MP4 or Matroska after binary garbage is stored byte for byte as data without a format, as in 0.2.0, so its files
  do not play by themselves. `StreamSplitterTest#findsStreamAfterBinaryData` shows that.
- **No fix is possible for that:** Binary bytes and then a clip are also the start of an archive, a disk image or a database dump. A stream
  needs its header repeated, its offsets rewritten and a torn fragment discarded, and each of those corrupts the others. Accepting every header was
  the attempt that lost the bytes above. A list of archive signatures would still corrupt each format that it lacks. `record` reports such a header when it
  arrives (`EncodedClipTest#warnsAboutStreamAfterBinaryData`).
- **Test:** `StreamSplitterTest#storesArchiveOfClipsUnchanged`.
