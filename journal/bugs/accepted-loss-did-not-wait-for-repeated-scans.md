# `accept-data-loss` did not wait for the repeated scans of a replica

**Found by** a model's reading of the recovery, and reproduced in the simulator, on both stores. It was not run on real processes.

**Symptom.** The only intact copy of a packet lay between two long unreadable ranges of an open replica. Three seconds after the recovery began,
`accept-data-loss` closed the file at 500,000 bytes. After a minute it kept 990,000.

**Cause.** A scan gives up after 16 unreadable blocks of a MiB, and [each repetition gets further](scan-skipped-packets-after-bad-blocks.md). The
leader took the first answer for the last.

**Fix.** Unless the chunk's end is proven, the command is refused until each responsive member whose unsealed replica has a read error has reported
17 scans on its current connection. A flag for untried blocks in the answer was rejected: a store remembers a limited number of failed blocks, so
the flag might never clear.

**Cost.** After any such read error the command is refused for about 50 seconds, or for 17 scans if one takes more than 3 seconds. A new leader or
connection starts the count again. Stopping that server and `admin declare-dead` end the wait. A server of an earlier release is awaited too,
although its scans get no further.

**Test.** `RecoveryDurabilityTest.acceptedLossWaitsForRepeatedScans` failed before.
