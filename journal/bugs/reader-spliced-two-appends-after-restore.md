# A reader spliced two appends after a restore

**Found by** an independent, model-run test of backups and restores, on real processes.

**Symptom.** A descriptor that had seen an append from after the backup returned part of it, and part of a later append at the same offsets, without an error.

**Cause.** A reader accepted the chunks of any lease below its known length.

**Fix.** A reader remembers the length that it saw under each lease. A chunk of a later lease that starts below one ends the reader with `NOT_FOUND`. The copies of a salvage are exempt, because they hold the earlier lease's bytes.

**Cost.** One map entry per lease that a reader observes.

**Tests.** `ReaderAcrossRestoreTest`.
