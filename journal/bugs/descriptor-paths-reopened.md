# `get` and `put` reopened `/dev/stdout` and `/dev/stdin`

**Found by** an independent, model-run test of the file commands. The shell's next write overwrote the output of
`get PATH /dev/stdout`, and with a closed descriptor both commands succeeded without data.

**Cause.** Opening such a path gives a new file offset, and a new access mode.

**Fix.** These paths use the inherited descriptor, as `-` does.

**Tests.** `FileCommandTest.getToThePathOfStdoutUsesTheDescriptor` and `putFailsWithClosedStdin` failed before.
