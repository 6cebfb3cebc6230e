# A long replay took a healthy disk out of service

**Found by** an independent, model-run test of the chunk server. A start logged "the disk has not answered for 10 s" while it replayed a slow SSD.

**Cause.** The start counted only the data disk's calls as progress.

**Fix.** It also counts the calls to the journal device, which has its own limit of 3 s for a hang.

**Cost.** None.

**Test.** `LongReplayTest`.
