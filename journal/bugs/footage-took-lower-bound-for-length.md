# A clip or timeline omitted flushed footage

**Found by** independent, model-run tests of the design's assumptions and of daily use.

**Symptom.** With one chunk server of a live file paused, or a round trip of 400 ms, a clip had 100 of 1,256 flushed frames and status 200. The timeline showed the rest as a gap.

**Cause.** The readers of footage accepted a lower bound of an open file's length after 200 ms, and the catalog of runs took it for the length.

**Fix.** `FootageClient.openReader` returns only a reader with the proven length. The one use of a lower bound, a stream of bytes that are already proven, no longer exposes its reader.

**Cost.** A request by time waits for the seal of an open chunk whose end is unproven. While a file's recovery is stuck, requests fail if their range ends later than a day before that file's last known time.

**Test.** `FootageOutageTest`.
