# A file per replica

## Problem

A store must make a creation, a flush and a fence durable, survive torn writes, and start quickly with 376,000
replicas. Dense benchmarks add 13,500 open replicas per server, most of them empty reserves, and a lease storm fences
all of them at once.

## Where the header lives

- **In the file, as first designed.** A creation costs a block, a file sync and a directory sync. A fence rewrites the
  header, so it needs two slots against tearing and a file sync per replica. A damaged header needs a state of its own,
  or the replica looks empty. Rejected on that count, not built.
- **In a manifest per disk.** It batches well, but is a second log with its own compaction, and can disagree with the files.
- **Chosen: in the file name.** A creation is an empty file and a fence a rename. Both need only a directory sync, which
  is group-committed. There is no header block to tear or rot, and the listing is the inventory. The members' names are
  not stored: no message carries them back.

The price: a replacement changes the name, so it is not one rename. A serial number keeps the two files apart, the
old one is deleted after the new one is durable, and start-up settles a pair by a fixed preference. The same rule handles
a disk that was missing and returns. The store first relied on a directory sync making a new, empty file durable, which
journaling file systems give and POSIX does not promise. A creation now also syncs the file; the numbers below precede that.

## Smaller decisions

- **Nothing is truncated at start-up.** The tail after the verified prefix is ignored, and cut by the seal, which is a
  committed decision. Rot in the first packet and a torn first write look the same, so both read as empty and not
  continuous. Reporting them as absent would leave a recovery stuck after a power loss of all three members.
  A file that cannot be read is absent.
- **A failed sync truncates the file** to its durable end. The failed pages stay readable in the page cache, and a
  restarted process would verify them, sync successfully, and claim them. A crash between the two calls still allows that
  on this one replica.
- **A full disk is not a failure.** All three members can fill at once, and must stay continuous and sealable.
- **The server verifies what it serves.** That rules out `sendfile`, but damage is reported by the first read, without a
  round trip through a client and the leader. Cached reads have since stopped doing so: see `read-path.md`.
- **Sealed replicas are in a `ConcurrentSkipListMap`**, so that reads need no hop to the write loop and slices have a
  cursor. Sorted pages of primitives would take about a quarter of the memory; 37 MB per 24 TB server does not justify them.
- **One directory per disk**, because subdirectories would split the group commit.

## Numbers

One run of a throwaway program: three servers in one JVM on loopback, sharing one virtual disk, with a warm page cache.
Other builds ran on the same 32 cores (load average near 58), so these show that the sizes work, not what the limit is.

| step | result |
|---|---|
| create 13,500 pipelines (40,500 replicas) | 4.0 s |
| one 32 KiB flush on each of 4,500 of them (13,500 syncs), six rounds | 1.25 to 2.24 s |
| descriptors with 4,500 active and 9,000 reserved replicas per server | 4,500 per server |
| fence and verify all 40,500 | 1.9 s |
| restart with 13,500 open replicas (0.9 GB to verify) | 1.4 s |
| start with 376,000 sealed replicas (empty files with valid names) | 2.4 s, 98 bytes of heap each |

That is 6,000 to 11,000 syncs a second, and 9,000 feeds need 27,000. This store will not hold them on one disk; that is
the case for a shared log.
