# A killed mount sometimes stayed mounted

**Found by** repeated runs of `MountCommandTest` on overloaded cores, where it hung once. A script that mounts and kills on one core then left 20 of 400 directories mounted.

**Cause.** With `auto_unmount`, `fusermount3` waits for a socket to close, opens the directory, and unmounts it only after `ENOTCONN`. The dying process closes that socket before the
FUSE device. An open between the two waits, and then fails with `ECONNABORTED`. That error is inferred; the test forces the order and gets the stale mount.

**Fix.** A small child process replaces `auto_unmount`. It waits for the end of its input, opens the directory once to wait for the close, and unmounts it if a second open fails with `ENOTCONN`.
At first any error counted, and an independent, model-run test showed that it then unmounted another user's later mount of that directory.
Reordering the descriptors was rejected, because the order in which the kernel releases them is not specified.

**Cost.** An idle `sh` in place of an idle `fusermount3`. The mount needs `setsid`.

**Test.** `MountCommandTest.killUnmountsIfTheDeviceIsClosedLast` and `killKeepsLaterMountWhoseRootCannotBeOpened`.
