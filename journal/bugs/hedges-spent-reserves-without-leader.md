# A feed of 100 Mbit/s did not last 120 s without a leader

**Found by** the reference workload, with bursts on capped disks: two runs stalled for 12 s, and in a third the stream failed.

**Causes.** Each hedge costs a reserve, and nothing kept hedges from those that the feed needed for its bytes. And after the loss of a
server, a writer ran for up to 8 s on half of its reserves, which last 100 s. In the simulator both stall the feed after about 100 s.

**Fix.** Without a leader, a writer hedges promptly only while the other reserves cover the rest of the 120 s at its rate. Otherwise
it first waits 1 s for a silent pipeline, and 4 s for a slow one. A replacement is postponed only while the reserves cover 120 s.

**Cost.** Those waits, late in an outage. After the loss of servers, a fast feed creates some chunks at once. Each event of a writer
reads one more flag.

**Tests.** `LeaderOutageWriterTest`. Two rows of `ReservePlannerTest.sizesReserve` expected 20 reserves at this rate after a loss, and
now expect 30. The reference workload was not run again.
