# `?follow&start` omitted the first fragment's audio

**Found by** an independent, model-run test of the clients, with `separate_moof` and audio as the first track. Video began at 4 s, and audio at 8 s.

**Cause.** The response starts at the video's `moof` box, and the audio of the same time has its own box before it.

A twin was found by reading: if a fragment starts with a key frame, its later key frames were ignored, so the response began up to a fragment early.

**Fix.** `Mp4Start` begins at the first of the preceding `moof` boxes whose middle lies in the video fragment's interval or after it. If the key frame
lies inside its fragment, the boxes of all tracks are trimmed to its time. Trimming only the video would play the audio before it without a picture.

**Cost.** Two small reads per trimmed box, and for the selected box also if it needs no trimming.

**Test.** `Mp4StartTimeTest.startsAllTracksAtLastKeyFrame`. Five of its six layouts failed before.
