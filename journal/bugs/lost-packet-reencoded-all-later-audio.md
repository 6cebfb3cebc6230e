# One damaged audio frame made a camera's AAC be encoded again

**Found by** an independent, model-run test of the fixes for cameras. Release 0.4.0 did not have it.

**Symptom.** After an MPEG-TS source had lost a packet of its audio, the connection was replaced, and all later audio of the feed on that server was decoded and encoded again.

**Cause.** The muxer logs the same error for a frame with a damaged ADTS header as for AAC without a decoder configuration.

**Fix.** The error counts as a missing configuration only for RTSP and FLV, which send it apart from the frames.

**Cost.** None. MPEG-TS inside RTSP can still be mistaken.

**Test.** `HttpSourceTest.keepsCopyingAacAfterLostPackets`.
