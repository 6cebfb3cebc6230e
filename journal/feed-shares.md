# The share of a running feed

## The problem

Whatever flushed had the feeds' priority. With the journal that was worse than with the shared log, because the journal absorbs bulk faster than the disk destages it, until it is full.
