# `record` failed when it could not create `PATH.unparsed`

**Found by** two independent, model-run tests of the clients.

**Symptom.** With a name of over 246 bytes, one cut frame ended the recording, and no drain could upload the spool. With a token for exactly its file, `record` failed at SIGTERM, and dropped the cut frame.

**Cause.** The derived names were assumed to be valid and permitted.

**Fix.** A name is shortened until its index and suffix fit. Without a spool, bytes whose own file is not permitted go to the recording. A check at the start would have refused recorders that work, and freed no spool.

**Cost.** Shortened names need not sort in input order. With such a token, the recording can end inside a frame.

**Tests.** `LongNameTest` and `RecordCommandTest.sigtermKeepsCutFrameInTheOnlyFileThatTokenCovers`.
