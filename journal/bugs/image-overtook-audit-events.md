# A crash after an image lost audit events

**Found by** reading, in a model-run review, and then reproduced on real processes. A sole metadata server was killed 50 ms after its first image. `admin audit` then lacked 44 of 545 acknowledged deletions.

**Cause.** Events are written once a second, and a start recovers the unwritten ones by replaying the log. It replays no entry that the image covers.

**Fix.** The image's thread writes the queued events before the image replaces the previous one.

**Cost.** One write of the audit log per image. If that write fails, the image is stored all the same, because edits depend on images; those events stay queued, and a crash then loses them.

**Test.** `AuditBeforeImageTest`.
