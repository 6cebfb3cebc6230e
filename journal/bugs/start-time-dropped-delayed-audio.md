# `?follow&start` dropped audio that an edit list delays

**Found by** an independent, model-run test of the clients, without a fault. With audio that began 2 s after the video, the 2 s of audio after a key frame
inside a fragment were missing. No release had this bug.

**Cause.** [Starting all tracks at the key frame](start-time-omits-earlier-audio-fragment.md) compared the `tfdt` times of different tracks, without their edit lists.

**Fix.** Each track's times are shifted by its leading empty edits and the start of its first other edit. `SECONDS` still counts in the first track's own times.

**Cost.** None.

**Test.** `Mp4StartTimeTest.keepsAudioThatAnEditListDelays`.
