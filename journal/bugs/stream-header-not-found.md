# A new MP4 or Matroska header went unnoticed

- **Found by:** Independent, model-run tests of the recorder and of stock clients.
- **Symptom:** After an encoder was killed inside a write, all 500 frames of its successor were undecodable. After
  GStreamer's status lines, no file of the series played. The exit status was 0.
- **Cause:** The parser skipped the declared body of the torn element, and the new header with it. A stream that began with
  text was searched only for transport packets.
- **Fix:** `StreamStartFinder` looks at every byte for the first two elements of a stream, and the scanner then starts a new
  parser. The torn fragment is discarded and reported. A JPEG 2000 frame or a Matroska attachment does not count.
- **Cost:** One more pass over MP4, Matroska and unstructured input in the recorder, and over the first MiB of an
  unstructured upload in the gateway.
- **Test:** `EncodedClipTest#splitsAtEncoderThatRestartsAnywhereInsideElement` and `findsStreamAfterText`;
  `StreamSplitterTest#startsNewFileIfEncoderRestartsInsideWrite`.
