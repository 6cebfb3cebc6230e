# Audio before the video counted as footage

**Found by** an independent, model-run test of cameras' known behavior.

**Symptom.** After a camera with sound reconnected between key frames, the timeline hid 7 of 9 missing seconds, and a clip of them had no picture. A playlist that began there failed in hls.js.

**Cause.** Audio is the primary stream of MPEG-TS until the first video frame, so it got capture times and marks of key frames.

**Fix.** If the tables list video, only video gets marks, and only its timestamps give an estimate. Clips and playlists also confirm each run's first key frame in its bytes, which corrects older recordings.

**Cost.** One index read and one small read per run of a clip or playlist. A timeline reads nothing for a file without a pause, so it still counts such audio of release 0.4.

**Tests.** `DecodableFootageTest.startsFootageAtVideoAfterAudio` and the two after it.
