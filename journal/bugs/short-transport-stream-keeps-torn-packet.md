# Very short MPEG-TS before another format keeps its torn packet

**Found by** an independent, model-run test of format changes. 1,580 bytes of MPEG-TS and then Matroska gave a file that ends inside a
packet, and no message. With 4,000 bytes that part is discarded and reported. No frame is lost.

**Cause.** By reading, the parser has not synchronized yet, so the bytes count as data without a format, which is stored unchanged.

**Open.** No fix was tried. `StreamSplitterTest.discardsTornPacketOfVeryShortTransportStream` is expected to fail.
