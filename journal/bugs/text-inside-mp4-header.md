# A status line inside the MP4 header made every file of a series undecodable

**Found by** a rerun of the script for text before a stream, which failed once on a busy machine. `gst-launch-1.0` without `-q` prints from another thread than the muxer's.
In 26 of 80 runs a line came between `ftyp` and `moov`. `record` exited with 0, and no file had a header.

**Cause.** After text, a stream was recognized only by an `ftyp` box that `moov` or `free` follows directly.

**Fix.** Lines of text may lie between them, within the signature's 512 bytes. The parser skips them like any garbage in a stream, so the stream's first file, which has them, does not play.

An independent, model-run test of that fix found that a leading line feed reads as a box of 170 MB, which stopped all flushes. The text must now start with a printable character.

**Open.** Such text, text below 8 bytes or beyond the signature, and text without a final line feed still hide the stream. `findsStreamWithShortTextInItsHeader` is the expected failure. No encoder was seen to print those.

**Test.** `EncodedClipTest.findsStreamWithTextBeforeAndAfterItsFileType`. `decodesFileWithTextInItsHeader` is the expected failure of that file.
