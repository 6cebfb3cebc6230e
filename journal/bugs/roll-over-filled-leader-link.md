# A roll-over of all feeds filled the leader's link

Found by an independent, model-run test of the limits. With 2,500 servers and 9,000 feeds on links of 15,000 packets per second, a roll-over caused 12 to 14 elections without a fault.

**Cause.** The chunk servers' traffic grew with the cluster and with the feeds. Heartbeats took most of the link, and each creation, seal and deletion of a replica added packets. Raft's messages then timed out.

**Fix.** The heartbeat interval grows with the cluster. Routine changes share the heartbeat's message, and commands that nobody waits for share its answer. [The report traffic](../report-traffic.md) has the figures.

**Cost.** With 2,500 servers, a paused or cut-off server is silent after up to 4.75 s instead of 2.25 s. That entry lists the other delays. The report protocol has three new fields, which earlier releases ignore.

**Test.** `RollOverTrafficTest`, `SlowHeartbeatTest`, `HeartbeatScheduleTest`, and the simulator's slow heartbeat scenario with three planted mistakes.
