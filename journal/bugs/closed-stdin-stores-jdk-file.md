# With a closed stdin, `put -` and `record` stored the JDK's `modules` file

**Found by** an independent, model-run test of the file commands: 146 MB were stored, with status 0.

**Cause.** The first file that the JVM opened got descriptor 0.

**Fix.** The launcher opens `/dev/null` on each closed standard descriptor, in the opposite direction, so that using it fails.
Reading it as empty would let `put -f` replace a file with nothing.

**Test.** `FileCommandTest.putFailsWithClosedStdin` failed before.
