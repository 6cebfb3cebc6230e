# A pause of 160 ms inside a frame of MPEG-TS made a cut tear it

**Found by** an independent, model-run test of [the fix for paused video](paused-video-blocks-boundaries.md), which caused it. It used edited output of ffmpeg.

**Cause.** A short pause ended a frame if the multiplex had not interleaved frames so far, so the first interleaved frame was unprotected.

**Fix.** That rule is removed, and so is its successor, which ended any frame after a pause of 512 KiB. A pause ends a frame only if the
frame has its declared length or ends with stuffing. [A tus request that cannot advance](paused-video-stalls-resumable-upload.md) has its own rule.

**Cost.** About one frame in 184 without a declared length ends with a full packet. If its stream then pauses, nothing is flushed until its next
frame or for 128 to 256 frames of another stream, and a cut loses those frames, as in 0.2.0.

**Test.** `TransportStreamTest.findsNoBoundaryInPauseWithinFrame` and `endsFrameAtPauseAfterFullPacketOnlyIfForced`.

**No fix is possible for the rest.** Take two streams with the same packets up to a cut in the pause. In one the frame is complete, in the other it
continues. A file is a prefix of its stream, so it either has the paused frame, which is torn in the second stream, or lacks the later frames of
other streams, which the first must keep. Only a decoder could tell them apart. The rule therefore errs in two cases, each an expected failure:

- A complete frame that ends with a full packet: `cutLosesOneFrameBesideStreamThatPausesAfterFullPacket`.
- A stream's first stuffing inside a frame, directly before a pause: `findsNoBoundaryInPauseAfterStuffingWithinFrame`. The same holds for
  the first frame that it divides into several PES packets of declared length. Distrusting those signs too would bring back
  [the loss with every slow stream](paused-video-blocks-boundaries.md).
