# `close` of an input stream waited for a blocked read

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** After a crash of the writer and the head, `close` took 28 s, until the recovery ended the read.
- **Cause:** The read waited for the exact length while it held the stream's lock, and `close` did not fail that wait.
- **Fix:** `close` fails every wait for a length or a location, and stops its queries.
- **Cost:** None.
- **Test:** `ReaderOutageTest#closeFailsRefreshThatWaits`.
