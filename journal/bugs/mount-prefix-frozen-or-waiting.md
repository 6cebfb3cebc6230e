# `mount --prefix` froze a file's length, or waited for a recovery

**Found by** an independent, model-run test of the mount. One open during a short fault fixed the length at 0, also for `stat` by other programs. With a descriptor from before
the fault, `stat` instead waited for the recovery and failed.

**Cause.** The mount chose between waiting and never refreshing by whether a stream had been exact at its opening, and answered
`stat` from any stream of the file.

**Fix.** `stat` asks by file id, without a stream. It and every read at the end wait up to 1 s for the exact length, and then use the proven one.

**Test.** `MountCommandTest.prefixMountFollowsTheProvenLengthThroughPauses`.
