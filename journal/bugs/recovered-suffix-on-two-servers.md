# The end of a recovered file was lost with two disks

Known from the simulator, which excused it, and shown on real processes by an independent, model-run test of the recovery. A writer died with a flush on
two members. The recovery closed the file after that flush, a reader read it, and the two disks were replaced. The end of the file was gone.

**Cause.** Two holders sufficed for the close, although those bytes became visible with it.

**Fix.** A continuous head adds what it has committed to its fence answer, and a later flush that a member may lack is dropped. Otherwise each absent
member needs a copy in its place before the close. No copy is needed for bytes that are known to have reached three servers: those before the logged flush
point, before the start of a later chunk, or before a flush point in a head's heartbeat. The simulator no longer excuses an unreadable file.

**Cost.** None while all members or the head answer. If the head fails within a heartbeat of its last commit, or the metadata servers have restarted
since, a takeover waits for the copy of one chunk: up to 64 MiB at `copy.rate`. The copy needs a complete view, so after a failover it can wait for
`dead.server.timeout`. Three servers with one down have no target. The flush may have been acknowledged, so it cannot be dropped, and it may be on two disks only,
so it cannot be shown. The recovery then waits with `recovery_waits_for_copy`; no writer could flush in that cluster either.
A chunk server of an earlier release does not say what it has committed, so recoveries copy more often until it is upgraded.

**Test.** `RecoveryDurabilityTest.recoveredLengthSurvivesLossOfBothHoldersOfTheLastFlush`, and every simulator seed.
