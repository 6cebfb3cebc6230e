# An output pipe that nobody read stopped the recorder

- **Found by:** A lead from an independent, model-run test of the recorder. The case of stdout was found by reading.
- **Symptom:** With a full pipe on stderr, a spooled `record` uploaded nothing, and a signal's handler would have blocked too. Without a
  spool, a full pipe on stdout stopped all flushes after 4,096 more.
- **Cause:** The uploader, the splitter and the signal handler print to stderr themselves. [The fix for stdout](unread-stdout-blocks-upload.md)
  covered only a recorder with a spool.
- **Fix:** `record` writes all of stderr through the queue that the log already uses, and prints lengths through `AcknowledgementPrinter`
  in both modes. `--flush-bytes` still waits for stdout, because its caller counts on every line.
- **Cost:** The first blocked line takes 500 ms. Lines beyond 4,096 unread ones are dropped. The exit waits up to 10 s for each blocked output.
- **Test:** `SpooledRecordCommandTest#recordsAndStopsWhileStderrIsBlocked` and `recordsWithoutSpoolWhileStdoutIsBlocked`.
