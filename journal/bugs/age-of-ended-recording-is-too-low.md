# The status page misdated the end of a crashed recording

**Found by** an independent, model-run test of the status page: "stalled, 28 s ago" became "ended abnormally, 1 s ago".

**Cause.** The age counted from the recovery, and the file's flush history was dropped at its close.

**Fix.** Every metadata server keeps the history of the last 100,000 recovered files, and the age counts from the last flush. A server
that has restarted since counts from the recovery, because flush times are not logged.

**Test.** `RecordingMonitorTest` failed before.
