# After a change of a camera's stream, the recording did not decode

**Found by** two independent, model-run tests, of field reports and of assumptions about ffmpeg.

**Symptom.** After a new sequence header of FLV or a new initialization section of HLS, no frame decoded. Audio that began within a connection was dropped, a session that offered
only audio was kept forever, and AAC without a configuration was stored as bytes that do not decode. The state was always `recording`.

**Cause.** The child keeps its first streams and configuration, and only its timestamps were watched.

**Fix.** A connection reports a defect, and an overlapping one replaces it. [The design](../../docs/design/ingest.md) lists the signs. The receivers of a feed pass on which tracks the camera had.
AAC without a configuration is encoded again. A second output for all sources failed: its muxer needs the picture's size, which a long group of pictures can withhold.
The demuxer's warning about a second MP4 header is no sign by itself, because each reload of a playlist repeats that header.

**Cost.** ffmpeg 5.1 still loses the frames from a change to the next connection's first key frame. FLV whose URL does not say so is connected twice. Parameter sets that change once in band are not detected in Matroska.

**Tests.** `HttpSourceTest`, `RtspSourceTest` and `CameraScenarioTest`.
