# Entity tags, and downloads of growing files

**Problem 1.** The tag was the file id and the length. After a restore and another append, `AAAABBBB` and `AAAACCCC` had one tag.
The tags of `?follow` and `?indexed`, and the mount's node identity, had the same defect.

| Added to the tag | Result |
|---|---|
| the generation | every restore changes every tag, and an accepted loss followed by an append still repeats one |
| the version of the last byte's chunk | the most stable, but the leader does not know it for an open file, and a listing has no chunks |
| **the lease epoch** | chosen: every status has it. It is lowered by one during a recovery. Otherwise a tag from the recovery would look like one from its close, although an accepted loss lies between them |

**Problem 2.** `aws s3 sync` downloads in ranges with `If-Match`, and failed on every recording that flushed meanwhile.

A tag without the length would let a cache keep a short copy. So the tag stays, and S3 serves a range with an earlier tag from that prefix.
A request without a range still gets 412, and so does `/files`, where RFC 9110 compares with the current content.

The first rule for "the prefix is unchanged" was that its last byte's version is at most the tag's epoch plus one. That is wrong: restore an
old backup, append, and restore a later backup, whose bytes have a lower version than that append had. The epoch must also occur in the
present log, at the last byte, the next chunk or the file itself.

**Key order.** The directory index is in UTF-16 order, and the order of reclaiming depends on it, so changing it would change the state machine.
Sorting at the gateway must read all names with a surrogate pair for each page. The leader instead exchanges two ranges of its index, at three seeks per prefix.
