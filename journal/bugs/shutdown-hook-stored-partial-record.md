# Hadoop's close in an application's shutdown hook stored a partial record

**Found by** an independent, model-run test of the connectors.

**Symptom.** A program wrote a record, called `hsync`, wrote half a record and got SIGTERM. Its own hook closed the file system,
and the file ended with the half record.

**Cause.** The adapter asked Hadoop's `ShutdownHookManager` whether the JVM is ending. Hadoop's hook sets that flag. It races with
other hooks, and is not registered if the file system cache is off.

**Fix.** The adapter asks the JVM: `Runtime.removeShutdownHook` throws once the shutdown has begun.

**Cost.** None.

**Test.** `ShadedJarTest.endsFlushedStreamAtItsLastFlushPointInApplicationsShutdownHook`.
