# Review for data loss that the simulator cannot see

The simulator runs one task at a time, on a modelled disk, network and Raft log. This review read the code that those
models replace, against JRaft's source (its main branch of April 2026; the build uses 1.4.1) and parts of Linux's. No
power loss was tested. It found no path that loses acknowledged data or returns wrong bytes, except the vote gate's
stated limit.

## Defects

A failure to open a file was classified wrongly in both directions. `OpenFailureTest` failed in 6 of 8 cases before the
fix. An overload exhausts descriptors on all members of a pipeline together, so the first three hit all replicas at once.

| Where | Before | Now |
|---|---|---|
| log store, EMFILE in a read | the intact replica was durably marked corrupt | the read fails with `IO_ERROR` |
| both stores, EMFILE in a fence's verification | the replica was dropped and answered as absent | it answers, and a later fence verifies it |
| both stores, EMFILE for 5 s | the disk left service until a restart | it stays |
| file store, EIO at open | the unreadable replica counted as current for good | it is corrupt, and repaired |

After the fix, three real chunk servers ran for 14 s under `prlimit --nofile=10` during a `cat`. The bytes were right,
and `fsck` then found three current replicas.

EMFILE in a directory sync still fails the replicas that waited for it. They become stale and remain sources of copies.

The roll-back fault of the black-box test missed a disabled vote gate; see [black-box-runs.md](black-box-runs.md).
`Process.onExit` could hang on a reused pid; see [unflushed-tail-investigation.md](unflushed-tail-investigation.md).

## Raft

| Assumption | Evidence |
|---|---|
| No purge precedes a durable image | `onSnapshotSaveDone` closes the writer, which renames the directory with a sync, before `setSnapshot`. That truncates only up to the previous image. |
| A crash in an image installation leaves a usable log | The log is then short, or conflicts at the image's index. `setSnapshot` repeats the same truncation or reset at the next start, and segments go from the end. |
| A follower acknowledges only synced entries | A duplicate append passes through the same disk queue, behind a flush. A heartbeat commits nothing. |
| A vote is durable before it is sent | `handleRequestVoteRequest` grants only after `setVotedFor`, and a failed write halts the server. |
| A read barrier covers every committed entry | `readLeader` refuses until the term has a commit. JRaft raises its applied index after `onApply`, which returns after the loop has applied. |
| The pre-vote arbiter and `TimeoutNow` cannot bypass the gate | Every outbound vote request passes `PeerTransport`. The arbiter only withholds. |

**The gate's limit with five members** stays. It needs all of: leader A has an entry acknowledged by B alone; B loses its
disk and restarts; A does not answer B's probes; C, D and E do, none of them with that entry; they stay in A's term for
all that time; A then gets the entry to one of them and counts B's old acknowledgement; and both fail before a third
member has it. A pause or a partition of A ends its term within about half a second, far less than B's restart takes.
Closing the gap costs an election at every restart, or makes a restart wait for all four peers.

## Stores

- **Order in the shared log.** Checked: a record refers only to bytes of earlier batches; a segment outlives both
  checkpoints that replay it; no segment is deleted during a compaction round; a seal holds its extents against a
  concurrent move; segment numbers and serial numbers are not reused; the spare's rename is synced before its use.
- **A batch that was reported as failed may be replayed.** Its appends are verified, and its creation is an empty
  replica. Its seal from a compaction may name a copy that was reclaimed, which costs that one replica.
- **Direct writes beside cached reads.** Linux invalidates the range before and after a direct write, and calls the
  second attempt best-effort. The log only extends its files, in whole 4 KiB blocks, so a 4 KiB page never holds both
  written and future bytes. Preallocated segments or 64 KiB pages would depend on that second attempt. A stale page
  fails its checksum, so it costs a replica and returns no wrong byte.
- **Empty files of the file store** rely on a directory sync. `ext4_fsync_journal` forces a full commit for a directory,
  which includes the new inode. Without a journal ext4 writes only the directory, so a power loss can remove an empty
  replica, and recovery then waits for an operator. The development machine's ext4 has no journal. The format's document
  now states the requirement. The log store does not have it.

## Threads

`StoreConcurrencyTest` races reads against appends, fences, seals, deletions and compaction, on real threads and a real
directory. It found nothing. By reading, these are sound: `WriteBuffer`'s hand-over and cancellation; a cursor that drops
a block while its fetch completes; the arrays that `ExtentMap`, `PacketIndex` and `SealedExtents` share between versions;
report slices against retired slots; the reference counts from the receive buffer to the disk; and the transport's order
of the last messages and the close.

The `sendfile` path was only read: it sends unverified packets that may pass the sealed end, and the client verifies
them and cuts them at the chunk's extent.

No worker reads the namespace, so `InodeTable` lost its concurrent map.
