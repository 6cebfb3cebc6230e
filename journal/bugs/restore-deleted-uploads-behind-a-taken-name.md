# A file named `/unpublished-1` made a restore delete uploads

**Found by** an independent, model-run reading of the code.

**Symptom.** A restore deleted every unfinished `put` with its bytes if a file had the name of the directory for them.

**Cause.** A failure to link such a file removed it.

**Fix.** The restore takes the next free name, such as `/unpublished-1-2`.

**Cost.** None. It applies from log version 9.

**Tests.** `RaisedGenerationTest.keepsUnpublishedFileIfItsDirectoryNameIsTaken`.
