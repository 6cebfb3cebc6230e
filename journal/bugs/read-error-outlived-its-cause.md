# A short period of read errors left a closed file unreadable until a restart

**Found by** an independent, model-run test of the chunk server, on real processes with injected read errors.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After 3 s of errors, sealed replicas held "[0, 0)" | The scan that replaces an unreadable index skipped the unreadable packets, and its result stayed cached, in both stores | A read that fails with such an index builds it again | `UnreadableSectorTest.servesPacketsThatWereUnreadableWhenIndexWasRebuilt` |
| After 1 s of errors at a start, the writer closed its file, and the chunk was missing | Only a fence verified an unsealed replica again. The seal made it stale, and nothing fences a stale one | `ReadErrorRetries` verifies it until no read fails. Repair then rebuilds the chunk from it | `TransientReadErrorTest.repairsChunkWhoseOpenReplicasWereUnreadableAtStart` |

**Cost.** Each read of a damaged packet scans its replica, if the index is damaged too. An unsealed replica with a bad sector is read every 5 minutes.
