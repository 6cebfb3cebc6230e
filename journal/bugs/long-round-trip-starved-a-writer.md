# With a round trip of over 1 s, a recorder never caught up

**Found by** an independent, model-run test of the [limit on bytes in transit](writes-collapse-on-slow-uplink.md). No release had this bug.

**Cause.** The limit is what arrives in a second, and each sample includes a round trip. From 1 s on, it stayed at 128 KiB whatever the link's rate.

**Fix.** The target is a second plus the shortest round trip that the client has seen. A recent minimum would include the writer's own queue, and grow with it.

That left a round trip that rises later, as a reading of the fix showed: a feed of 400 kB/s flushed 11.6 MB in 120 s. After 10 s at the lowest limit
without an answer within a second, the shortest delay of that time now replaces the estimate. The queue is then as short as it can be, so the
estimate does not feed on itself. The limit also grows by at least one packet: above 2 s, its factor was too small for a third packet to fit.

**Cost.** None on a short link. On a link that needs over a second for the lowest limit, the queue can grow by a second and a packet per stream.

**Limits.** A limit above the lowest stays as it is while the round trip has risen to between 1 and 2 s. With 2.4 s between all nodes, a stream
reaches about 310 kB/s, because a pending probe delays the next. Neither fix was run on a real link.

**Test.** In `SlowUplinkWriterTest`, `recordingKeepsUpOverRoundTripOfMoreThanOneSecond` and `recordingCatchesUpAfterRoundTripRisesAboveOneSecond`.
