# A pause of 160 ms inside a frame of MPEG-TS made a cut tear it

**Found by** an independent, model-run test of [the fix for paused video](paused-video-blocks-boundaries.md), which caused it. It used edited output of ffmpeg.

**Cause.** A short pause ended a frame if the multiplex had not interleaved frames so far, so the first interleaved frame was unprotected.

**Fix.** That rule is removed. A frame whose last packet is full, and that has no declared length, needs the pause of 512 KiB.

**Cost.** About one such frame in 184 ends with a full packet. A cut in the pause after it loses up to 512 KiB.

**Test.** `TransportStreamTest.needsLongPauseAfterFullPacket`, which replaces the opposite case of `findsBoundaryInNullPacketsAfterFrame`.

**Still open.** A longer pause inside a frame (`findsNoBoundaryInPauseWithinFrame`, an expected failure). The bytes do not tell it from a frame's end.
