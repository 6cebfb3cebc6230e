# A read into a read-only buffer never completed

- **Found by:** A model's reading of the client, during an independent test of it.
- **Symptom:** The future of `AsyncReader.read` stayed incomplete.
- **Cause:** The copy threw inside a callback, whose exception nobody received.
- **Fix:** The call refuses such a buffer.
- **Cost:** None.
- **Test:** `ReaderOutageTest#refusesReadOnlyTarget`.
