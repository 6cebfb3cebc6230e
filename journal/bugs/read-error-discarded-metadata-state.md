# A temporary read error at a start discarded intact metadata

**Found by** an independent, model-run test of the core. One `read` of the Raft log returned `EIO` at the start of two of three
metadata servers. Both moved their state to `damaged/`, no leader was elected at any later start, and `override-vote-gate` undid an
acknowledged edit.

**Cause.** `StoredState` took every `IOException` for damage, except for a list of known ones. It also tested for its marker files with
`Files.exists`, which answers false after an error, so an incomplete state could pass for complete.

**Fix.** The rule is inverted. Only a missing file, or bytes that were read and failed verification (`DamagedStateException`), are
damage. Any other failure ends the process with status 1 and keeps the state. A failed test for a marker file is such a failure.

**Cost.** A server with an unreadable sector is no longer refilled by a restart: the operator must give it an empty directory.
A server cannot tell a lasting error from a temporary one.

**Test.** `DiskFaultTest.failedReadStopsTheStartAndIsNoDamage`.
