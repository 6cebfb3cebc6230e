# `accept-data-loss` ignores an unsealed replica while a sealed one's server hangs

**Found by** an independent, model-run test of restores. Two sealed replicas were damaged. One's server was paused and declared dead, and the other's
restarted. The file closed at 10,000 bytes, although a running server's unsealed replica had 20,000.

**Cause.** By reading, the restart begins a new sealed query. The recovery adds the unsealed replicas only once that query is complete, and it awaits
the dead server. The command does not wait for a dead server.

**Still open.** No fix was tried. `RestoredChunks.needsPipeline` could require only the answers of responsive servers.

**Test.** `RestoreTest.acceptedLossCountsUnsealedReplicaBesideHungSealedHolder`, an expected failure.
