# An idle writer lost its lease if it reached a new leader too late

Known from the lease storms, and shown on real processes: the writer was kept from the metadata servers for 20 s after the leader's crash, with a lease timeout of 6 s.

**Cause.** A head reported a lease as active only if it had received packets, although an idle writer sends it heartbeats.

**Fix.** A head reports the lease of each write stream on whose connection it has received anything, and marks the idle ones. Those renew a session of an earlier term until its client
has reached the leader. A paused or crashed writer sends nothing, so its lease expires as before.

**Failed attempt.** Letting them renew every session kept the lease of an idle writer whose renewals had stopped at a stable leader, which `MetadataAccessTest` expects to expire.

**Cost.** The heartbeats name idle streams and reserved chunks too.

**Limit.** A writer that has no chunk yet, or reaches none of its heads either, is silent everywhere. No server can tell it from a crashed one, so its lease expires. Keeping it would keep a crashed writer's
file open for good. `FailoverTest.endsLeaseOfSilentWriterAFullTimeoutAfterFailover` asserts that limit. The writer gets an error, and no acknowledged byte is lost.

**Tests.** `FailoverTest.keepsLeaseOfIdleWriterThatReconnectsSlowly` and `PipelineTest.reportsLeaseAsActiveOnlyAtHeadAndWhileItsWriterIsConnected`.
