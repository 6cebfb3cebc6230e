# A reader got the bytes of an append that a restore had dropped

Found by an independent, model-run test of restores, on real processes.

**How it showed.** After a restore with offline disks, a new append reused a chunk index. The disks returned, and `cat` of the open file exited
with 0 and the lost append's bytes.

**Cause.** An open chunk is read by its pipeline id. A sealed replica has none, and answered every such read.

**Fix.** The chunk list gives each open chunk a version, and the read carries it. A sealed replica answers only within that version's
generation, in which one pipeline is logged per chunk. For a client of 0.2.0 the server uses the generation of the read grant.

**Cost.** One field in the chunk list. A reader of a file whose restored recovery has not ended may have to list its chunks again.

**Test.** `RestoreTest.replicaOfALostAppendAnswersNoReadOfANewOne`.
