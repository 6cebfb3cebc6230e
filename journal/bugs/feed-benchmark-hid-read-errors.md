# `bench feeds` hid the reason of a failed read-back

**Found by** an independent, model-run test of the limits.

**Symptom.** In an overload, 11 of 100 files failed their read-back while their recoveries waited for copies, and no reason was printed.

**Cause.** The report kept the first ten errors, which were those of failed streams. The reason for the 11 files is therefore unknown. They were read while the journals were full and urgent
copies took the disks, so a timeout is likely. Six runs of such an overload, two of them still with [the stall](overload-filled-the-journal.md), read every flushed byte back.

**Fix.** Each activity keeps its first ten errors.

**Cost.** None.

**Tests.** `FeedBenchmarkTest.reportsTheReasonOfAFailedReadBackAfterManyFailedStreams`.
