# A live tus upload of MPEG-TS made no progress while a video stream paused

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** The tus recipe got a 409 every second, and stayed at 49,632 of 18,527,588 bytes of 12 Mbit/s video with a preview
  of 1 frame per second. A gap of 2 s in the only video of an 8 Mbit/s multiplex did the same.
- **Cause:** A request is acknowledged up to its last boundary. That needed the paused stream's next frame, which was beyond the
  request's 1 MiB.
- **Fix:** [A pause ends a frame](paused-video-blocks-boundaries.md) that shows its end. All other streams without a boundary have one rule:
  overlapping frames, a stream that stops inside a PES packet, and a pause after a full packet. When a request only repeats the previous
  one, the client can send nothing new, so the gateway forces a boundary. It first disregards the paused streams. If that gives none, and the
  request holds parts of two video frames, it takes the start of the last one. A request inside one frame still gets 409.
- **Rejected:** A limit in bytes for every writer [tore frames](short-pause-tore-a-frame.md) that would have got a boundary later. An
  acknowledged offset beyond the flush point would not survive a recovery.
- **Cost:** One repeated request per forced boundary. The file ends inside a frame if the client never continues from it. If the last video frame
  already exceeds the 128 KiB that the writer withholds, the forced boundary lies inside it.
- **Test:** `ResumableUploadTest#advancesThroughTransportStreamWithoutBoundary` and `refusesRepeatedRequestInsideOneTransportStreamFrame`;
  `TransportStreamTest#findsBoundaryInNullPacketsAfterFrame` and `forcesBoundaryOfOverlappingFramesWithinOneMebibyte`.
