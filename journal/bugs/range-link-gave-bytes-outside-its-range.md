# A link to a time range gave bytes from outside it

**Found by** an independent, model-run test of footage by time.

**Symptom.** A link that ended at second 6 gave 24 s of audio after the video had stopped, or video that was appended later without marks. It gave MP4 fragments that began before
its start, and one that the encoder had held through a pause. It also refused a segment of its own playlist between two stalls.

**Cause.** One mark's time stood for all bytes up to the next. The planner enforced the limit in each of its searches, and the check of a byte range planned each run alone.

**Fix.** `LimitedRuns` trims the runs before any plan or check. A run's last group of pictures counts if the next mark or the file's close is within the range, or if the timestamps of
all tracks fit its marks. A first key frame counts if the frames before it in its fragment do. Recovered bytes after the last flush mark belong to no run.

**Cost.** A link reads the start of its first groups, and the last group before a gap that crosses its end. That group is omitted if its frames arrived in a burst.

**Tests.** `LimitedFootageTest`, `FootagePropertyTest`.
