# After a stop that filled the spool, `record` never read stdin again

**Found by** an independent, model-run test of the recorder: a spool of 16 MiB, and a video dropout during the wait after SIGTERM. A restart with a smaller
`--spool-size` did the same.

**Cause.** A stop keeps the input from the last key frame on, and only new input makes that remainder uploadable. A full spool reads none.

Two fixes for that case were incomplete, as the next tests showed. The first allowed one append, but an MP4 fragment or a short read needs more. The second read up to
three eighths of the capacity: with larger fragments `record` exited with 1 and dropped the header, so that no later file played. And a restart with a
`--spool-size` below one old data file still read nothing.

**Fix.** One rule covers them. A spool that is full and has nothing for the cluster is flushed at its last boundary at once, or else reads up to the next one.
`record` exits only if the bytes after the last boundary exceed the capacity by themselves, and then keeps them and the header for a restart.

**Cost.** The spool can exceed `--spool-size` by one fragment or frame.

**Test.** In `StreamSplitterTest`, `continuesRemainderThatFillsTheSpool`, `continuesFullRemainderWithLargeFragments` and
`readsInputIfOneEarlierDataFileExceedsTheSpool`.
