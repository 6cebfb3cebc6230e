# The player stopped where a camera's audio started

**Found by** an independent, model-run test of cases from field reports.

**Symptom.** Playback ended with "Attempting to append to the audio SourceBuffer, but it does not exist".

**Cause.** A browser's media source keeps the tracks of its first segment.

**Fix.** When a segment has another count of tracks, the page plays up to it, and continues with a new media source. The gateway still serves such a playlist, so other players based on Media Source Extensions stop there.

**Cost.** A short interruption when the change is loaded, and another at the change.

**Test.** `PlayerPageTest.playsAcrossStartAndEndOfAudio`.
