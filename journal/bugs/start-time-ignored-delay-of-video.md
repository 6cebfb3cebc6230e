# `?follow&start` began after the requested time if the video was delayed

**Found by** an independent, model-run test of the gateway. An edit list started the video 3 s after the audio, and `start=4.5` began at 7 s.

**Cause.** The requested time was compared with the video's decoding times, without its edit list.

**Fix.** The video's delay behind the earliest track is subtracted from the requested time. A shift that all tracks share is not, because the file starts there.

**Cost.** None.

**Still open.** The next test showed that the subtracted delay is net of the B-frames' reordering, so `start=4.95` began at the key frame of 5 s
(`startsDelayedVideoWithReorderedFramesBeforeTheTime`, an expected failure). Only the empty edit should count. No fix was built.

**Test.** `Mp4StartTimeTest.startsVideoThatAnEditListDelaysAtTheTimeOfTheFile`.
