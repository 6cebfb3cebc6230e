# A stdout pipe that nobody read stopped the upload

- **Found by:** A model's reading of the recorder, during an independent test of the clients.
- **Symptom:** With a spool, `record` prints one line per flush. Once a pipe without an active reader was full, after some
  thousand flushes, nothing more would be uploaded, and the spool would fill.
- **Cause:** The thread that uploads also printed the lines, and blocked in that write.
- **Fix:** Another thread prints them. If more than 4,096 are waiting, the oldest is dropped.
- **Cost:** One thread. The exit waits up to 10 s for a blocked stdout.
- **Test:** `AcknowledgementPrinterTest`.
