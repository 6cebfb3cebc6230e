# A decommission ended all recordings, and a second maintenance start was ignored

Found by an independent, model-run test of the operator's tools. With one of four chunk servers killed, `decommission` of another succeeded, and every
recording failed. A second `maintenance start --duration 1h` succeeded, and the maintenance ended after the first one's minute.

**Cause.** The check for three remaining servers runs when the edit is applied, and the log does not know which servers are silent. A start for the
domain in maintenance was taken for a retry.

**Fix.** Before it logs either command, the leader checks that three running servers with a working disk remain. A repeated start sets the duration, and
counts it from then. The command fails if the logged duration is not the requested one.

**Cost.** The duration changes only in log format 5. Earlier logs replay as before.

**Test.** `ClusterHealthTest`: `refusesToTakeAwayAServer…` and `repeatedStartExtendsAMaintenance`.
