# A writer of a lost lease still had flushes acknowledged

**Found by** a model-run reading of [random epochs](epoch-ahead-of-the-clock.md), and reproduced in the simulator and on real processes. A recorder created its file after a backup, which was then restored at another
address. The recorder reached only the chunk servers, and they acknowledged its flushes to a file that no longer existed. The same happened after `accept-metadata-loss`.

**Cause.** The leader fenced an unknown replica only beyond the chunks of an existing file, and only if its epoch was not the higher one. Any other writer stopped only at its next call to a leader.

**Fix.** The leader fences every unsealed unknown replica that its log can no longer issue. The fence keeps the bytes and the version. It waits for the raise of the generation, because until then
the newest directories may return, and their writers continue. The search for a flush point in sealed chunks ignores the answers to these fences.

**Cost.** One fence per such replica and term. A restarted chunk server reads the replica once to verify it. The writer can still flush until the leader has heard from one of its three servers.

**Test.** `ReissuedIdTest.fencesLostWriterThatReachesNoLeader`. Four of its five cases fail without the fix.
