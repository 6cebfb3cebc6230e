# Very short MPEG-TS before another format keeps its torn packet

**Found by** an independent, model-run test of format changes. 1,580 bytes of MPEG-TS and then Matroska gave a file that ends inside a
packet, and no message. With 4,000 bytes that part is discarded and reported. No frame is lost. A later test found the same with packets of 192 bytes, also if the
input just ends after 655 bytes.

**Cause.** The parser needs 12 packets to confirm MPEG-TS. Until then, other bytes made the stream count as data without a format, which is stored
unchanged. With some lengths the new header then counted as the content of binary data, and started no file at all.

**Fix.** A stream that starts with a table and three packet headers is parsed at once, and in the recorder it is confirmed. The first fix knew only
packets of 188 bytes.

**Cost.** None. A stream that ends before its third packet header has no frame, and still counts as [binary data](archive-of-clips-is-split.md).

**Test.** `StreamSplitterTest.discardsTornPacketOfVeryShortTransportStream` and `discardsTornPacketOfVeryShortStreamWithTimestampPrefixes`.
