# A cut of MPEG-TS with a slow second video stream discarded seconds of frames

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** With a preview frame every 4 s, SIGTERM of `record`, a broken pipe and a broken upload each lost 42 of 291
  received frames of the main video.
- **Cause:** Only a stream's next frame ended its current one, so no boundary followed a preview frame for up to 128 frames.
  Audio beside slow video waited in the same way.
- **Fix:** A pause ends a frame too, unless a declared length contradicts it. The pause is 2 frames of other video, 4 audio PES
  packets or 64 KiB if there is a second sign: a complete declared length, or stuffing in a stream that never had it inside a frame.
  [A third sign was unsafe](short-pause-tore-a-frame.md). Without a sign, a pause ends no frame. Each of the three cuts now loses 1 frame.
- **Cost:** The bytes cannot prove the end of such a frame. If it continues after the pause, a cut inside the pause tears it. A
  sign that was wrong once is no longer trusted. Without a sign, a cut still loses the frames of the pause, as in 0.2.0.
- **Test:** `TransportStreamTest#cutLosesOneFrameBesideSlowSecondVideoStream`, `findsBoundaryInAudioAfterFrame` and
  `ignoresPauseIfEarlierFrameContinuedAfterSuchPacket`.
