# A changed checkpoint format kept its released version number

**Found by** a model-run review of the stored formats, before any release had the change.

**Symptom.** Release 0.2.0 would have loaded a newer directory, skipped the unknown field `sealed_replicas`, and deleted those replicas.

**Cause.** The packed form of sealed replicas was added to version 2 after that version had been released.

**Fix.** The checkpoint has version 3, which 0.2.0 refuses. Versions 1 and 2 load, and are converted by the first checkpoint.

**Cost.** A chunk server with the `log` store cannot return to 0.2.0 with its disks.

**Tests.** `LogLoadErrorTest.writesFormatVersionThatEarlierReleasesRefuse`, and `StoredClusterTest` for the earlier versions.
