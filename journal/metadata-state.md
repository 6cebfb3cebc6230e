# The metadata state: immutable inodes, contiguous extents

## Problem

An image of 5.2 M files and 312 M chunks takes seconds to write, and edits must not wait for it. A chunk may cost 24
bytes in all, 8 of which go to its locations.

## Snapshots

These options were weighed on paper; only the last was built, so there are no comparative figures.

| Option | Why not, or why |
|---|---|
| Checkpoint on a follower that stops applying, as HDFS does | That follower is no longer hot, and the image must be shipped to the others. |
| One `ConcurrentHashMap` of inodes with an undo map per snapshot | About 56 bytes per entry, and a resize of 5 M entries runs on the apply thread. |
| A persistent trie | Every edit copies a path, whether or not a snapshot exists. |
| Immutable inodes in pages of 64 ids, copied on the first write after a snapshot | Chosen. A freeze copies 81,000 page references at full size, and an edit copies at most a few 272-byte pages. |

The page size is a compromise. Ids are never reused, so long-lived files can end up alone in their pages: that costs
about 350 bytes per file at 64 slots, and 4 KiB at 1,024.

Directory indexes (name to id) are mutable and are left out of the snapshot. An inode carries its parent id and name,
so loading rebuilds them. That avoids copy-on-write for the one structure that can have a million entries.

The page map began as a primitive hash map confined to the loop. It became a `ConcurrentHashMap`, because report
workers look files up in parallel. The workers never did, because the location table keeps each file's extents, so it is
a primitive map again. It has 64 times fewer entries than the option rejected above.

## Extents

The protocol allows extents to overlap. The log does not need that: a writer resends from its first unacknowledged
packet, so acknowledged extents are contiguous already, and recovery can trim its overlaps before it logs them. A
chunk is therefore one `long`, its end offset, and finding an offset is a binary search. Versions change only at an
append or a recovery, so they are stored as runs. Empty chunks at the end of a file, such as unused reserves, are not
stored at all.

## Preconditions at apply time

The leader could validate an edit against a speculative state and log only its effects. That needs a second state that
is rolled back when leadership is lost. Checking at apply time needs one state and one code path, and the recorded
failure makes a retry exactly-once for free. The cost is that failed edits take log space, and that the rules for
applying an edit become part of the stored format.

## Files that are published on close

`put` must appear whole or not at all. A temporary name followed by a rename leaves the temporary file behind when the
client is killed, and shows it in listings. Instead a file can be created without a name. Its close links it, and the
end of its lease deletes it.

## Sessions

Session ids come from the log. With ids chosen by clients, a delayed duplicate of "open session" could recreate an
expired session with an empty record of results, and an old edit would apply a second time.

Renewals and allocations wait for a read barrier although they change nothing. Otherwise a deposed leader could
confirm renewals while the real one expires the session, or report a lease as lost that it has not yet heard of.
[lease-storms.md](lease-storms.md) later let renewals share the barrier of the lease clock.
