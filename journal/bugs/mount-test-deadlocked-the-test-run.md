# A test of the mount deadlocked, and the test run never ended

**Found by** a full CI run on a busy machine, which ran into its time limit without naming a class.

**Cause.** `MountRaceTest` served a mount and touched a mapping of it in one JVM. The page fault holds the process's `mmap_lock`, and the thread that
had to answer the fault waited for that lock in `mmap`. Such a process survives SIGKILL, and blocks `ps`. The test queue had no deadline, and printed
failures only after the last class.

**Fix.** A child JVM serves each test's mount, and calls the test's hooks over a socket. The mapping is touched in a third process, because the test's
JVM hosts the cluster, which the answer needs too. The assertions are unchanged, and a hook that throws now fails the test.
Each class and the whole run have a deadline. At it the queue prints a thread dump, aborts the FUSE connections below the class's temporary directory, and
kills every process that has inherited the class's environment. A failure is printed when its class ends.

**Cost.** One more JVM start for each test of `MountRaceTest`.

**Test.** `DeadlockedMountTest` runs a program that waits for its own mount, beside a child in another session.
