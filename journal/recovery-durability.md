# A recovery that keeps every acknowledged byte

## Problem

Three scripted failures lost acknowledged bytes within P1's limit of two lost disks.

1. A flush was resent to a second chunk and acknowledged there. The recovery sealed the first chunk over those bytes, although
   only two of its members had them, and deleted the three committed replicas. The third member of the first chunk became
   stale and served nothing, so after two wiped disks the whole chunk was unreadable.
2. Two servers restarted without the disks that held their replicas, and answered "absent". The third had one flipped bit,
   and its verified prefix became the file's length. The intact replicas were deleted when they returned.
3. Each replica had one flipped bit in a different packet. A scan stopped at the first bad packet, so the file closed at
   the longest of three short prefixes.

The simulator had missed them. Its budget spared the holders of a recovered suffix, its disks never went offline and
returned, and it never damaged three servers.

## Overlapping chunks

| option | result |
|---|---|
| Give each byte to the last chunk that holds it, and discard the other copies | The first design. It is right only while a writer ignores acknowledgements from a chunk that it has left. A hedged flush can commit in either chunk, and a reader may have seen bytes whose acknowledgement was lost |
| Copy until the chosen chunk has three replicas, and close the file then | Simplest to reason about. But a copy needs a complete view, so one dead server and a new leader would delay a standby's takeover by `dead.server.timeout`, and three servers with one down could never close a file |
| Let a sealed replica keep serving the packets outside its extent | Reports of sealed replicas have no extent, so the leader could not tell what they cover, and a move or a surplus delete would drop those packets |
| **Keep every overlapping replica as a source until the chosen chunk has three replicas** | Chosen. It needs no logged state: the reports already carry the extent and version of each unsealed or stale replica |

`PartialReplicas` finds the sources, and `SourceRetention` holds back the three operations that would destroy one: a delete,
a replacement by a copy, and a seal, which cuts a replica to its extent. Seals and replacements wait only for later chunks.
If they waited in both directions, two overlapping chunks on a cluster of three servers would wait for each other forever.
That is why the decision prefers the later chunk, unless an earlier one is known to be on three servers.

A replica of another chunk is a source only if it has the same writer. The version shows that, except for the epoch just
below the chunk's: such a replica has either missed the fence, or was fenced by the previous recovery and has a tail with
other bytes. One bit in the report, `has_writer_version`, tells them apart.

## Offline disks

A server that has a disk out of service marks "absent" as not final, and the leader fences again every 3 s. A disk is
destroyed only when an operator formats its replacement or removes it from the configuration.

A read error may be a bad sector or an outage that the server has not noticed yet. A replica with a read error therefore
answers finally only if the fence could also write to its disk.

## Damaged replicas

A scan now continues after bad bytes. The fence result lists each intact extent, and the leader merges them. The end is
proven if some replica's last stored packet is intact and within the merged extent.

The hard part is that a torn write looks like damage. The first version took any invalid tail for damage. Seed 4 of the
simulator then needed an operator after an ordinary power loss, because the other two members had been wiped and rolled
back. Now a last packet that is cut short or has zeroed sectors is an interrupted write. A complete packet with a bad
checksum is accepted as torn only if all three replicas are present.

## What the simulator found

With the old recovery code, 34 of the first 1,000 seeds of the new fault schedule fail `P1-durability`. Four planted mistakes
restore the old behaviors one at a time; `docs/simulator.md` lists the first seed that catches each.

Seeds 1 to 100,000 then ran on the new code, 743 simulated hours in all. None lost a committed byte or gave a wrong answer. In 1,032
files both holders of an uncommitted suffix were destroyed, and each kept its committed bytes and raised the alert. Five seeds failed
a liveness check, three of them through a storm of the writer's probes. The other two, and the smaller runs before, found these defects.

- A read of intact bytes failed if the client had rounded its block up into a lost suffix. A block is now returned short.
- A read failed at once with a checksum mismatch while the disks of all holders were offline for a second. An unreadable
  replica now answers `IO_ERROR`, and the reader retries until its timeout.
- The fence answer of a server that had lost power counted until its connection timed out, a minute after an operator had removed it.
- An empty replica of a chunk that was never logged stayed forever if a lost log batch had marked it as damaged.

## A copy next to an offline disk

A server keeps one replica per chunk, and deletes the other when a disk returns with a second. While that disk is offline the
server reports no replica, so repair chose it as a target, and the copy then superseded bytes that no other server held. The
100,000 seeds missed both sequences; a review of the rules that delete found them.

- A copy of a prefix has the recovery's version, and superseded a complete replica that had missed the fence. A server now refuses
  a prefix while it has an offline disk or a replica of that chunk.
- A sealed copy superseded a longer replica that held committed bytes of the next chunk. While a chunk has a replica that is
  kept for that reason, no server with an offline disk is a target. That rule alone failed when the other two members were
  rolled back, and so reported no overlap. It also applies while a later chunk within one chunk size has no confirmed holder.

Preferring the longer of two replicas was rejected: it would replace a verified copy, which the leader has counted, by an unverified one.

## Accepted losses end at a flush point

`accept-data-loss` used to keep every remaining byte, which could tear the tail. It now ends at the last flush point before
the first missing byte. The log holds only the latest flush point, so if that one is lost, the leader asks the holders of
the sealed chunks for an earlier one.

## A gap in the extents

Seed 7068 of 100,016 logged a recovery whose first extent did not start at the sealed length. The state machine refused it, so
nothing was lost, but the file stayed in recovery. All three members of a chunk held bytes that began beyond every earlier
chunk, and a later chunk had the bytes before them. Extents follow the order of the chunks, so preferring that fully
replicated chunk left a gap. Such a chunk now gets no extent.

## Seeds with the strict replica check

With the per-server check also on for servers that had a disk outage, 30 further seeds of the 100,016 failed. In 26 the check
took the empty replica of an earlier creation attempt, or a full report during an outage, for a loss. In four a returning disk
was reported as online before its replicas were in the table. At `a4c9ff9` seeds 1 to 100,016 all pass.

Two sequences are open, by reading only, and neither is scripted: a disk that returns while its server receives a sealed copy,
and the rebalancer, which does not avoid servers with an offline disk. Both end in `ReplicaManager.addLoadedReplica`, which
deletes one of two replicas of a chunk without a command. The exclusions in the planner treat symptoms of that deletion.
