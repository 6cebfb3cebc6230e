# A takeover repeated frames if the successor's clock was ahead, or its encoder another one

**Found by** a model's reading, as a known issue of release 0.4.0.

**Symptom.** With a successor whose clock was over 2.5 s ahead, a clip had the whole overlap twice. With another encoder, it repeated up to a group of pictures.

**Cause.** A common frame with a much later time counted as an encoder that replays a file. Without a common frame, the earlier run ended at its own next key frame.

**Fix.** A successor's first key frame among its predecessor's last 10 s is a junction, unless it starts that stream or recurs as in a still picture or a loop. The files change at their last common key frame: with the first one, a range that ended in the overlap lacked frames. Without a common frame, the earlier run ends at the frame that its timestamps date at the successor's key frame.

**Cost.** At each gap of up to 60 s between two streams, a clip or playlist reads the start of about ten groups of pictures before its first byte.

**Tests.** `OverlappingFootageTest.hasEachFrameOnceIfClockOfSuccessorIsAhead`, `changesToOtherEncoderBetweenKeyFramesOfFirst`, `keepsBothPassesOfLoopedSourceAcrossReconnection`, and skews of up to 30 s in `FootagePropertyTest`. Ten of its first 2,450 seeds failed. The search skipped a skew of 1 to 2.5 s that left a gap, and took the start of a link for that of a replayed file. An older mistake lost or repeated frames if the successor was dated before the frames after its predecessor's pause.

**Still open.** Two encoders have nothing in common but their clocks, so a difference of those is repeated or missing. Without the bound of 60 s, a camera that records only motion would have the end of each of its files read twice. Later seeds found that a link which ends within the overlap of such a successor repeats its frames, apparently because the shortened successor does not outlast its predecessor. No fix has been tried.
