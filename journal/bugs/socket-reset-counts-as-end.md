# A reset of the socket on stdin counted as a normal end

- **Found by:** An independent, model-run test of the clients. No release had the bug.
- **Symptom:** With a spool, `record` exited with 0 and no message after its source had reset the connection, so a supervisor
  that restarts on failure did not. Without a spool the status was 1.
- **Cause:** The `recv` that copies a block without consuming it also clears the socket's error. The read that followed saw
  the end of the input.
- **Fix:** If `poll` reports an error, the recorder uses an ordinary read, which reports it.
- **Cost:** One more system call per block from a socket.
- **Test:** `SpooledRecordCommandTest#failsIfSocketIsReset`.
