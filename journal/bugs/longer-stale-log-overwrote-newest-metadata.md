# A stale log that had grown past the newest one still overwrote it

**Found by** a model-run reading of the [earlier fix](stale-leader-overwrote-newest-metadata.md), and reproduced with real Raft members.

**Symptom.** All servers ran from old directories, in `metadata_loss`, until their log's term and index had passed those of the lost
entries. A few elections are enough for a short loss. A newest directory that was then put back alone joined the stale group.

**Cause.** A starting member protected its log only if it ended at a later term or index. The stale group uses both again, so
they say nothing about which log has the lost entries.

**Fix.** A member with a complete log and no `raft/lost-entries` ignores every member that has that marker.

**Cost.** An old directory that had not stored the marker before its start also waits, until the loss is accepted or the others are
replaced. If that leaves no majority, `override-vote-gate` is needed.

**Test.** `RolledBackMemberTest.newestDirectoriesCanBePutBackOneAtATime` with a longer stale log failed before.
