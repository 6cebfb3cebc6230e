# A camera with an outdated session description was reconnected forever

**Found by** an independent, model-run test of the fixes for cameras. Release 0.4.0 did not have it. A model's reading added the picture parameter set and Matroska.

**Symptom.** An RTSP camera had its parameter sets in every third key frame, and another level in its description. It was reconnected every 5 s, and with one session lost 20% of its frames.
A new picture parameter set that was sent once went unnoticed, so later files did not decode.

**Cause.** The child inserts its initial sets into key frames, and a Matroska file has only those in its header. A reconnection was the only remedy, but the next session has the same description.

**Fix.** `ParameterSetTable` holds what a decoder would hold, and each key frame gets the sets that it lacks: in MPEG-TS with added packets, in Matroska in a rewritten cluster. No reconnection is needed.
The child's insertion and the camera's return to the initial sets have the same bytes, so the child logs the size of each key frame, and the difference decides. That replaces the guess from five equal key frames.
Ignoring the level in the comparison would have left a description with another resolution broken. No filter of ffmpeg marks its insertion within the frame.

**Cost.** One more log line per key frame, and the first packet of each frame is parsed; not measured. If a logged size does not fit its frame, the connection is replaced as before.
In Matroska, only the first video track is covered.

**Tests.** `RtspSourceTest.keepsConnectionWhoseDescriptionHasAnotherLevel`, `ParameterSetChangeTest`, and the seeded `KeyFrameFilterTest.givesEachKeyFrameTheCurrentParameterSets`.
