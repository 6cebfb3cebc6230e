# A spooled recorder exited with 1 if its last close failed

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** The input ended during a metadata outage. After 10 minutes `record` exited with 1, although it is to wait without a timeout. No
  byte was lost. A lease that expired during the close had the same effect.
- **Cause:** The wait for the last closes was outside the loop that handles every other failure.
- **Fix:** It is inside. After a failure the recorder claims its feed again, and lease recovery closes the file.
- **Cost:** The file can then still be in recovery when `record` exits.
- **Test:** `SpooledRecordCommandTest#succeedsIfLeaseExpiresDuringLastClose`. It takes the expired lease, because the timeout is 10 minutes.
