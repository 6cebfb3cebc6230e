# A live playlist named deleted and replaced files

**Found by** an independent, model-run test of footage by time.

**Symptom.** After an expiry, listed segments got 404. After an overwrite, they gave the new file's bytes under the old dates.

**Cause.** A reload never checked the cached segments.

**Fix.** The listing of each reload covers the whole window. The segments up to the last one whose path names no or another file are dropped, and the others keep their numbers.

**Cost.** The leader returns the window's files at each reload, from the same walk.

**Test.** `LivePlaylistTest.dropsSegmentsOfReplacedFile` and `numbersEachGroupOnceThroughRandomEvents`.

**Still open.** A playlist that was fetched before an overwrite names only the path.
