# After a stop that filled the spool, `record` never read stdin again

**Found by** an independent, model-run test of the recorder: a spool of 16 MiB, and a video dropout during the wait after SIGTERM. A restart with a smaller
`--spool-size` did the same.

**Cause.** A stop keeps the input from the last key frame on, and only new input makes that remainder uploadable. A full spool reads none.

**Fix.** Such a recorder reads until a boundary follows the previous file's end. The first fix allowed one append, and the next test showed that an MP4 fragment or a
short read needs more.

**Cost.** The spool can exceed `--spool-size` by up to three eighths of it.

**Test.** `StreamSplitterTest.continuesRemainderThatFillsTheSpool`.
