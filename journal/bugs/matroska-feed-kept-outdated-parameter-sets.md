# A Matroska feed kept outdated parameter sets

**Found by** a model's reading of the camera fixes, and then shown with ffmpeg.

**Symptom.** An RTSP camera with G.711 changed its resolution and sent the new parameter sets once. No later file of that connection decoded correctly.

**Cause.** Each file gets the header of the connection's start, and only MPEG-TS was searched for outdated parameter sets.

**Fix.** `MatroskaParameterSetMonitor` detects a key frame whose sequence parameter set is neither in the frame nor in the header, and another connection replaces that one.
As for MPEG-TS, a change of only the picture parameter set is not detected.

**Cost.** 64 KiB per Matroska connection, and one more copy of its bytes; not measured.

**Test.** `ParameterSetChangeTest`. [A later fix](stale-description-reconnected-forever.md) has replaced the reconnection.
