# With a round trip of over 1 s, a recorder never caught up

**Found by** an independent, model-run test of the [limit on bytes in transit](writes-collapse-on-slow-uplink.md). No release had this bug.

**Cause.** The limit is what arrives in a second, and each sample includes a round trip. From 1 s on, it stayed at 128 KiB whatever the link's rate.

**Fix.** The target is a second plus the shortest round trip that the client has seen. A recent minimum would include the writer's own queue, and grow with it.

**Cost.** None on a short link. A client whose round trip rises above 1 s later keeps its old minimum until it restarts.

**Test.** `SlowUplinkWriterTest.recordingKeepsUpOverRoundTripOfMoreThanOneSecond`.
