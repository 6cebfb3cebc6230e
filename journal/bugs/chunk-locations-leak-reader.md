# `getChunkLocations` leaked a reader

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** After 5,000 calls of Hadoop's `getFileBlockLocations`, an idle client held 200 MiB and kept calling the leader.
- **Cause:** The call never closed its reader, which renewed its grant for 10 minutes.
- **Fix:** It closes the reader on success, failure and cancellation.
- **Cost:** None.
- **Test:** `ReaderOutageTest#chunkLocationsLeaveNoReaderThatCallsLeader`.
