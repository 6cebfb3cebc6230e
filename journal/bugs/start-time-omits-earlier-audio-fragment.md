# `?follow&start` omits the first fragment's audio

**Found by** an independent, model-run test of the clients, with `separate_moof` and audio as the first track. Video began at 4 s, and audio at 8 s.

**Cause.** The response starts at the video's `moof` box, and the audio of the same time has its own box before it.

**Still open.** No fix was tried. Starting at the earlier box needs the trimming of the video fragment at another offset than the response's first.

**Test.** `Mp4StartTimeTest.startsWithAudioOfEarlierMoofBox`, an expected failure.
