# An open on the mount failed with `ESTALE` although its path always named a file

**Found by** an independent, model-run test of the mount: 3% of the opens of a file that was replaced every 100 ms.

**Cause.** An open failed if the path had changed since the lookup, and relied on the kernel's single retry. A cached name had
already used that retry.

**Fix.** [Names are not cached](mount-opens-renamed-file.md), and an open serves the file and length that its lookup found, also if that
file has [since been replaced](mount-replaced-file-fails.md) or appended to. Only a file that is removed outright between the
two steps, as a replaced manifest is, still needs the retry.

**Test.** `MountRaceTest.openSucceedsIfFileIsReplacedAfterEveryLookup`.
