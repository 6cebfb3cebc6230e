# An unwritable journal blocked its disk without an alert

**Found by** an independent, model-run test of the chunk server. With one unwritable sector in the journal on a data disk, no flush succeeded for 90 s.

**Cause.** The journal left its errors to the volume, which tests only `state`. Each batch was repeated at the same address.

**Fix.** A journal on the data disk whose batches fail for 5 s is failed and replaced. If no new one can be created, `journal_failed` is raised. Taking the disk out of service would not help: it returns within seconds, with the same journal at the same address.

**Cost.** That journal's open replicas fail, and are repaired.

**Test.** `JournalReturnTest.replacesUnwritableJournalOnDataDisk`.
