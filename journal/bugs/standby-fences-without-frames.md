# A standby fenced the working recorder although its input had no key frame (partly open)

**Found by** an independent, model-run test of the recorder. The standby's input ended after status text, two headers, or audio without video. The other recorder exited with 1, and nobody recorded.

**Cause.** `SegmentScanner.hasKeyFrame` took any boundary of MP4 or Matroska for a key frame, also the start of a stream and the end of text. It takes any data without a format for one too.

**Fix.** The boundary must follow a fragment or cluster that is not discarded. Text between a header and its first frame does not count.

**Cost.** A standby whose input has a header and then only garbage does not take over.

**Open.**

- Input without a recognized format still counts: status lines that arrive before the header or without one, or the first bytes of a stream. A standby for a feed of text must take over
  with the same bytes, so the content cannot decide.
- The first complete fragment or cluster counts even without a key frame. The parsers do not report a stream's first key frame, nor count frames as the fallback for unflagged key frames needs.
  No fix was tried: a mistake there keeps a standby from ever taking over, and no time was left for an independent test.

**Test.** `StandbyWithoutFramesTest`. `reportsNoKeyFrameForStatusLine` and `reportsNoKeyFrameForAudioBeforeVideo` are expected failures.
