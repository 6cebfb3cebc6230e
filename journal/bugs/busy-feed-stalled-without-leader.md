# A feed that flushed without pauses stalled without a leader

**Found by** an independent, model-run test of growing chunks. A Java writer of 40 Mbit/s flushed whatever had arrived during its previous flush. It stalled 33 s into an outage of the leader, where 120 s are promised.

**Cause.** A caller that is never idle counts as bulk, and so does one whose flushes take as long as its frames. A bulk stream kept two reserves, and its chunks never grew.

**Fix.** Without a leader, the chunk of any visible file that flushes grows, while its mean rate is at most that of a feed, 16 MiB/s.

**Cost.** During an outage a slow bulk writer can pass its quota or take headroom by up to three grown chunks, unless the leader has refused it before.

**Test.** `BusyFeedOutageTest`, and `PaceMeterTest.busyCallerMayHaveLiveSourceUpToTheFeedRate`.
