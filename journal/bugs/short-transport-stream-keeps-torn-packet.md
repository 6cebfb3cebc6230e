# Very short MPEG-TS before another format keeps its torn packet

**Found by** an independent, model-run test of format changes. 1,580 bytes of MPEG-TS and then Matroska gave a file that ends inside a
packet, and no message. With 4,000 bytes that part is discarded and reported. No frame is lost.

**Cause.** The parser needs 12 packets to confirm MPEG-TS. Until then, other bytes made the stream count as data without a format, which is stored
unchanged. With some lengths the new header then counted as the content of binary data, and started no file at all.

**Fix.** In the recorder, a stream that starts with a table and three packet headers is confirmed at once.

**Cost.** None. Under 382 bytes still count as [binary data](archive-of-clips-is-split.md).

**Test.** `StreamSplitterTest.discardsTornPacketOfVeryShortTransportStream`.
