# A restore closed a recording with the bytes of a file that got its id later

**Found by** an independent, model-run test of restores. A recording was open at a backup. A metadata server then started from an older directory, and gave the
same id to another file. After a restore of the backup, the recording read as that file.

**Cause.** Sealed replicas report no pipeline id, so the recovery took those with the highest version.

**Fix.** It takes only those of the lease in the backup, [whose epoch it now keeps](open-file-recovered-from-lost-file.md).

**Cost.** None beyond that field.

**Test.** `ReissuedIdTest.restoreRecoversOpenFileFromItsOwnSealedReplicas`.
