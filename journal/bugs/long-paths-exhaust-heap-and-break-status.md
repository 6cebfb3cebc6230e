# Paths of megabytes stopped the leader, and broke the status

**Found by** an independent, model-run test with extreme input. Renames had nested directories until the paths of 512 files had 3.8 MB.
Their expiry exhausted the heap. Ten open files below such a path made the status too large to send, so `admin status` reported no leader.

**Cause.** A request's path has at most 4,096 bytes, but a rename does not look at descendants. `describeInode` built the whole path.

**Fix.** It keeps the first 4,096 bytes and the name, so every use is bounded, also for a state that exists already. Applied edits give
the same results: such a path was invalid before too, and an expired file's entry used only that prefix. Refusing the rename was
rejected, because it needs the exact depth of every subtree on every member.

**Not covered.** A walk to the root still takes time in proportion to the depth, which [expiry now counts](expiry-in-deep-tree-stalled-every-member.md).

**Test.** `LongPathTest` failed before.
