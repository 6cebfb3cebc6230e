# Parameter sets from a session description reached no file

**Found by** an independent, model-run test of assumptions about ffmpeg.

**Symptom.** An RTSP camera with its parameter sets only in the SDP yielded only `.unparsed` files, if it sent access unit delimiters or used intra refresh.

**Cause.** The MPEG-TS muxer adds them only before an IDR picture without a delimiter.

**Fix.** The filter `dump_extra` adds them to every key frame. It displaces the delimiter, and precedes the camera's own sets with ones that may be outdated, so `KeyFrameFilter` corrects both in place.
A filter chosen by the codec would have cost each receiver a reconnection.

**Cost.** Up to about 100 zero bytes per key frame.

**Test.** `RtspSourceTest.givesEachKeyFrameItsParameterSetsOnce`.
