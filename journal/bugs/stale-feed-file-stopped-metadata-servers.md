# A stale file id in a feed stopped every metadata server

**Found by** an independent, model-run test of the core, with plain commands: `record`, an interrupted `record --append` of the same file, its permanent delete, and a recorder that claims the feed.
Each member threw a `NullPointerException` when it applied the claim, and again at each replay.

**Cause.** The reopened file was both the last and an open file of its feed. Marking it as interrupted took it for ended, and gave it a feed of its own. The index has one feed per
file, so its close reached only one of the two, and the other listed it as open forever.

**Fix.** From log version 6 on, an open file stays in its feed until it closes. The first entry of that version removes the ids of files that are not open, and second listings. In every
version, an id without a file counts as having no writer, so a log that stopped its servers replays.

**Cost.** One pass over the feeds at the upgrade.

**Tests.** `FeedEditorTest.interruptionOfReopenedFileLeavesItInOneFeed`, `version5ToleratesIdOfDeletedFileAndVersion6RemovesIt`, and `randomEditsKeepEachFileInOneFeed`, which checks the
invariant after each of 200,000 edits. All three failed before.
