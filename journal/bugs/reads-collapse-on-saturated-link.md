# Reads collapsed on a saturated link

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** With 32 sequential streams on 100 Mbit/s, every stream failed. The link carried 1,380 MiB, and the streams got 88 MiB.
- **Cause:** Read-ahead and hedged reads queued on the link for longer than the timeout of 10 s. Each late response was
  discarded, and its range was requested again.
- **Fix:** `ReadLimiter` limits a client's requested bytes to about what it received in the last second. Other reads wait in the
  client, and are dropped if they become unnecessary. A read does not time out while the responses before it are arriving.
- **Cost:** Two lock operations per block. An idle client starts with 8 MiB of reads and 8 MiB of read-ahead in flight. The effect
  on throughput was not measured.
- **Test:** `ReaderOutageTest#saturatedLinksSlowReadsDownWithoutFailingThem`.
