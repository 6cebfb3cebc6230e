# Raft log storage

## Problem

JRaft stores its log in RocksDB by default. An earlier prototype and a reading of JRaft's source showed:

| Need | JRaft's default |
|---|---|
| tell damage from a torn tail | starts without every entry after a corrupt record; the strict RocksDB mode also refuses a half-zero tail |
| bounded disk use | preallocates about 110 MB and frees only whole SST files |
| nothing left behind by SIGKILL | extracts a native library from a 61 MB jar at each start |
| a verified term and image position | neither file has a checksum |

## Options

1. Tune RocksDB, and cache its library in the data directory. That fixes the middle two rows. It leaves the first,
   which matters most: two members that silently shorten their logs defeat the vote gate. Not built.
2. Segment files behind JRaft's `LogStorage` interface. A Raft log is appended, read by index and cut at either end,
   so this takes two small classes. Chosen. RocksDB is off the class path. The two were not timed against each other.

With a 4 MiB image threshold and 10,000 edits/s through 20 failovers, the three logs ended at 7.9 to 9.2 MB.

## Details that took thought

- A bit flip in the last record must not pass as a torn tail. The length has its own checksum, and a record ends in
  `0xFF`, so "passes the end of the file, or ends in zeros" separates the two. `SegmentLogTest` flips a bit at every
  offset and tears the file at every offset. 
- Unsynced sectors persist in any order. Treating a hole in the last append as damage seemed to cost only a refill, but
  one power cut can tear a majority, which then elects nobody, and a sole member refuses to start. Dropping everything
  after any zero sector needs no format change, but would silently cut a log with a lost write in its middle. So the
  terminator now marks the first record of each append, and a hole is a tear only if no such record follows it.
  `SegmentLogTest` loses every subset of an append's sectors at seven alignments.
- After a failed `fdatasync` the pages may stay cached and clean, and a restarted process would trust them. The segment
  is cut back to its last synced offset before the process exits.
- JRaft checks an index against the log's bounds, releases its lock, and then reads. A purge in between looks like
  corruption to it. Segments are therefore deleted one maintenance round (100 ms) late, which also moves the unlink
  off the append thread.
- JRaft's CRC64 per entry is off: it would be recomputed over the last entry for every heartbeat and read barrier.
  Records and member messages carry a CRC32C instead.
- JRaft adopts a downloaded snapshot before the state machine has looked at it. If storing it fails, JRaft ignores the
  error and loads the *old* snapshot under the new index. `ImageStore` verifies a download first and closes that path.
- A leader with a rotten image could never refill anybody. It verifies the image whenever a download starts, and writes
  a new one from memory if needed. JRaft takes no second snapshot at one index, so an idle leader logs an empty entry.
