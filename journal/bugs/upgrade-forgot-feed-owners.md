# After an upgrade, a recorder that had been taken over could claim its feed again

Found by a model-run review of the rule that gives a feed to the first recorder after a restore, and reproduced in a test of the state machine.

**Cause.** Release 0.2.0 logs no generation for a feed's owner. In a cluster that had ever been restored, every feed therefore looked as if it had just been
restored. While the owner had no open file, its predecessor could resume and lock it out.

**Fix.** The first entry of log format 5 gives every feed the current generation. A restore raises the generation afterwards.

**Cost.** One pass over the feeds, once.

**Test.** `FeedEditorTest.upgradeOfRestoredClusterKeepsOwner`.
