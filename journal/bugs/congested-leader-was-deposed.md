# A leader with a full link was deposed again and again

Found by an independent, model-run test of the limits. A roll-over of 9,000 feeds on links of 15,000 packets per second caused 12 to 14 elections without a fault, and 40 on links of 12,000.

**Cause.** Beside [the load itself](roll-over-filled-leader-link.md), Raft's packets were lost in the same queue, and its timeouts were fixed. Every waiting client pinged all three servers, and each election
added announcements, new connections and repeated calls.

**Fix.** A leader that detects a burst of its clients raises the group's timeouts, and hands over for no slow link. Servers name a ping interval that grows with their clients, to which repeated calls and connection attempts
back off. Clients send fewer renewals and packets, and keep a congested connection. [The journal](../leader-congestion.md) has each change's gain.

**Cost.** With over 500 clients, a leader that is paused or cut off during a burst is replaced after up to 8 s. The client and member protocols have new fields, which earlier releases ignore.

**Test.** `CongestedLeaderTest`, `CongestionDetectorTest`, `ClientLoadMeterTest`, `PingIntervalTest` and `ManyClientsTest`.
