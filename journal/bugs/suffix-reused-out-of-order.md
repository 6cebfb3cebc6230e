# A freed suffix was used again

- **Found by:** A model's reading of the recorder, during an independent test of it.
- **Symptom:** If `1000.ts` was deleted because it stayed empty while `1000_001.ts` existed, the next restart recorded into
  `1000.ts`. The names then no longer sorted in the order of the footage.
- **Cause:** The recorder took the first name that did not exist. A file that was opened ahead is deleted only after its
  recovery, when its successor may already have the next suffix.
- **Fix:** It takes a name only if the three after it are unused too.
- **Cost:** Four status requests per file, which are sent when the file is opened ahead.
- **Test:** `SpooledRecordCommandTest#reusesNoSuffixBeforeExistingFile`.
