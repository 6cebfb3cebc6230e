# `?follow&start` began after the requested time if the video was delayed

**Found by** two independent, model-run tests of the gateway. An edit list started the video 3 s after the audio, and `start=4.5` began at 7 s.
After a first fix, `start=4.95` began at 5 s if the video had B-frames, and `start=6.5` at 9 s if the video was the only track.

**Cause.** The requested time was compared with the video's decoding times. The first fix subtracted the video's delay behind the other tracks,
which left out the reordering of B-frames, and any delay that all tracks share.

**Fix.** The time is compared with each key frame's presentation time: its decoding time, its composition offset and the edit list. That is the
timeline of ffprobe's `pts_time`. It was already the timeline of a file that begins in the middle of a stream, whose times do not start at 0.

**Cost.** ffmpeg's `empty_moov` presents video with B-frames two frames late, so `start=10` now begins one key frame earlier there.

With `negative_cts_offsets`, ffprobe 5.1 reports each frame two frames later than the boxes say. The gateway follows the boxes.

**Test.** In `Mp4StartTimeTest`, `comparesStartWithPresentationTime`, `startsDelayedVideoWithReorderedFramesBeforeTheTime` and
`startsVideoThatAnEditListDelaysAtTheTimeOfTheFile`.
