# `tail -f` went silent, or repeated a whole file

**Found by** independent, model-run tests of footage by time and of the clients.

**Symptom.** It printed nothing after another writer had appended to its file, or after the recorder's clock had gone back by 60 s. At a takeover it repeated seven groups of pictures.

**Cause.** Its position was a file id and a time from before it had followed that file. It looked for the next file only within 30 s of its own clock.

**Fix.** `FeedFollower` keeps the offset up to which it has written, and takes the time from the run there. `Footage.loadRunsAfter` extends the range to each later step of the feed's clock, also for live playlists.

**Cost.** A second listing while a step lies ahead of the position.

**Test.** `FollowedFootageTest`, and `LivePlaylistTest.continuesAfterRecorderClockStepsBack`.
