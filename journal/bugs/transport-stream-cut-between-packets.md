# MPEG-TS that is cut exactly between two packets ended without a message

**Found by** reading, during the design of the [container boundaries](../container-boundaries.md).

**Cause.** Video in MPEG-TS declares no length, and a complete stream has no end marker.

**No fix is possible.** About one frame in 184 fills its last packet. A complete stream that ends with such a frame has the same packet headers as one that is cut
inside a longer frame, and only a decoder can tell them apart. Ending the file at the last boundary would discard an intact frame of the first, and keeping all
bytes tears the second. `record` keeps all bytes, and exits with 0.

**What changed.** It now warns if a pipe ends while a frame has neither its declared length nor stuffing in its last packet. That covers the cuts inside a frame, unless
the frame has stuffing or a complete PES packet just there. It also appears for one complete stream in 184.

**Test.** `EncodedClipTest.suspectsTransportStreamThatEndsInsideFrame`. `detectsTransportStreamThatEndsInsideFrame` and
`StreamSplitterTest.reportsTransportStreamThatEndsBetweenPacketsOfOneFrame` are expected failures.
