# Many open files delayed the complete view after a restart

- **Found by** `bench failover` with 312 million chunks and 100,000 feeds: 43 s on a shared machine, and 66 s at a load of twice its cores. P6 promises 30 s.
- **Cause.** A chunk server reports its open replicas first, and the loop takes them one server at a time. The servers therefore reached their full reports seconds apart, and the slices of a
  batch covered different files. The merge took 59 CPU seconds instead of 17. The loop also needed monitors that workers held, because old and new files hashed to the same 256 shards.
- **Fix.** A batch takes the lowest file ids, so late servers catch up, and a second worker starts only for a long queue. Each run of 1,024 files has its own monitor.
- **Cost.** A cluster of under 1,024 chunk servers merges on one worker.
- **Test.** `SliceQueueTest` and `LocationTableTest.workerInOneRunBlocksNoOtherRun`. [The measurements](../log-replay.md#a-restart-beside-100000-feeds) show what remains.
