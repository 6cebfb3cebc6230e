# A restore stopped newer cameras in silence

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** A feed that was added after the backup was recorded until `admin token resume`. Then it stopped, without an alert or a step in the guide.

**Cause.** The restored log lacked the feed, and an ingest server ends a feed that its assignment omits.

**Fix.** An assignment names its generation. A server with an earlier one keeps it for 3 s, in which it reports every feed. The leader logs those that it lacks, and raises `feeds_lost` until each is added or removed. The server's own definition is not adopted, because an ingest token must not define feeds. A server that restarts during the restore has nothing to report, so the guide and `tokens_suspended` name the step too.

**Cost.** The first assignment after a restore is 3 s late. A new edit, from log version 9.

**Tests.** `LostFeedTest`.
