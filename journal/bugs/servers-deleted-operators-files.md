# Servers deleted an operator's files

**Found by** an independent, model-run test of upgrades: `--format` emptied the subdirectory `log` of a new data directory. Reading every deletion of the servers found three more: `import/` and `damaged/` in a metadata directory, and `spool-*` in the spool directory of an ingest server.

**Cause.** Each took a directory for its own because of a common name, and deleted all that it held.

**Fix.** `LogFiles` recognizes a shared log by its files, and lists only those for deletion. A restore stages in `raft.import.tmp`. A `damaged/` with other files is renamed. A spool has exactly the generated name. The backups, the audit log and a recorder's spool already deleted only exact names.

**Cost.** An `import/` that an interrupted restore of an earlier release has left stays.

**Test.** `ForeignFilesTest`, `StoredStateTest`, `DiskFaultTest.damagedMemberDeletesNoFileOfTheOperator`, `SpoolNamesTest`.
