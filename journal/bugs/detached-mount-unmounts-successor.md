# A signal to a detached mount's process unmounts its successor

**Found by** an independent, model-run test of the mount on real processes. A busy mount was detached with `fusermount3 -uz`, and the directory was mounted again. SIGTERM to the old process then
unmounted the new mount, whose process exited with 0.

**Cause.** The shutdown hook calls libfuse, which unmounts by path.

**Still open.** No fix was attempted. The process would have to check that the mount at the path is its own.

**Test.** `MountCommandTest.signalToDetachedMountKeepsItsSuccessor`, an expected failure.
