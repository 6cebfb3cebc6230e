# Hadoop got no AccessControlException from reads and getStatus

**Found by** an independent, model-run reading of the adapter.

**Symptom.** After the revocation of its token, a job got a plain `IOException` from `FileSystem.getStatus` and from an open stream.

**Cause.** Only the operations on a path translated the client's errors.

**Fix.** Both translate a refused token. An output stream is unchanged: a revocation ends its lease, and it reports that.

**Cost.** None.

**Test.** `FileSystemTest.throwsAccessControlExceptionForRevokedToken`.
