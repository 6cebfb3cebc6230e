# A live tus upload of MPEG-TS got 409 if its overlapping frames exceeded half a request

**Found by** an independent, model-run test of the gateway, as a lead: frames above 570 KB in requests of 1 MiB. It repeats with two interleaved video
streams. One video stream beside audio advanced with frames of 750 KB.

**Cause.** A [forced boundary](paused-video-stalls-resumable-upload.md) needed the start and the end of one video frame in the request. Interleaved
frames span more than a request, although each one fits.

**Fix.** It suffices that a video frame starts in the request after a packet of another one. A request inside a single frame still gets 409.

**Cost.** As for every forced boundary, the file ends inside a frame if the client never continues.

**Test.** `ResumableUploadTest.advancesThroughOverlappingFramesAboveHalfOfRequest`, also with a change of gateway after each boundary.
