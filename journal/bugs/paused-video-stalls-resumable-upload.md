# A live tus upload of MPEG-TS made no progress while a video stream paused

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** The tus recipe got a 409 every second, and stayed at 49,632 of 18,527,588 bytes of 12 Mbit/s video with a preview
  of 1 frame per second. A gap of 2 s in the only video of an 8 Mbit/s multiplex did the same.
- **Cause:** A request is acknowledged up to its last boundary. That needed the paused stream's next frame, which was beyond the
  request's 1 MiB.
- **Fix:** [A pause ends a frame](paused-video-blocks-boundaries.md) after at most 512 KiB. Both uploads now complete.
- **Cost:** That of the linked fix.
- **Still open:** Frames that always overlap, or a stream that stops before its declared PES length, get a boundary only after 128
  frames, which can exceed a request. A limit in bytes was considered but not tried: it would flush frames that are known to be
  partial, in streams that get a real boundary a little later.
- **Test:** `TransportStreamTest#findsBoundaryInNullPacketsAfterFrame` and `cutLosesOneFrameBesideSlowSecondVideoStream`.
  `findsBoundaryOfOverlappingFramesWithinOneMebibyte` is an expected failure.
