# Live playlists skipped or repeated frames at a takeover

**Found by** an independent, model-run test of footage by time.

**Symptom.** With a key frame every 8 s, viewers skipped up to 98 frames, or repeated up to 88.

**Cause.** The incomplete last group of the closed file became a segment. The successor's complete copy was then dropped or repeated, depending on its midpoint.

**Fix.** A feed's last group is listed only once a key frame or another file follows it, or after 15 s, by which a successor has flushed.

**Cost.** The last group of a feed that stops appears 15 s later.

**Test.** `LivePlaylistTest.deliversEachFrameOnceAtTakeoverWithinGroup`.
