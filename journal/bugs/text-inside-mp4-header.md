# A status line inside the MP4 header made files of a series undecodable

**Found by** a rerun of the script for text before a stream, which failed once on a busy machine. `gst-launch-1.0` without `-q` prints from another thread than the muxer's.
In 26 of 80 runs a line came between `ftyp` and `moov`. `record` exited with 0, and no file had a header. After a first fix, only the stream's first file did not play. An independent,
model-run test then found text that still hid the stream: below 8 bytes, above 470 bytes, with a leading line feed, or without a final one.

**Cause.** After text, a stream was recognized only by an `ftyp` box that `moov` or `free` follows directly. The parser read a leading line feed as the size of a box of 170 MB, and
resumed its search only 8 bytes after the start of the text. The first file had the text, at which a player stops.

**Fix.** Any text may follow `ftyp`, and 256 bytes of it complete the signature. Before the first media data, a box size of 128 MiB or more counts as text, and the search includes its
header. The first fragment then starts a new file with a copy of the header, as at a roll-over. With real `gst-launch-1.0`, 3 of 12 runs had such text, and all their frames played.

Turning the text into a `free` box was rejected: it overwrites 8 bytes of input, although every byte must be stored.

**Cost.** One more small file, which has the header and the text, but no frame. Up to 64 KiB of text in a header is flushed only with the next box.

**Limit.** Without a spool, and in the gateway, a stream has one file, which stores the text unchanged and so does not play. No fix is possible there without changing or dropping bytes. `UnspooledTextInMp4HeaderTest` expects both failures.

**Test.** `TextInMp4HeaderTest`; in `EncodedClipTest`, `findsStreamWithTextBeforeAndAfterItsFileType`, `decodesFileWithTextInItsHeader` and `findsStreamWithShortTextInItsHeader`. Those three now expect the additional file.
