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

An audit on real processes lost such an unacknowledged suffix of 284 bytes: its chunk had waited for 16 s behind the repairs of
earlier faults, and then exactly its two holders were rolled back. A chunk with two replicas and a lagging third now precedes all
others with two. Waiting for a third holder before the close was rejected for the reason in the table.

## Offline disks

A server that has a disk out of service marks "absent" as not final, and the leader fences again every 3 s. A disk is
destroyed only when an operator formats its replacement or removes it from the configuration.

An offline disk at first postponed the repair of every chunk with two replicas, because nobody knew what it held. Each metadata
server now remembers the chunks that vanished from a server since its disk went offline, from the reports of removal or from the
sweep that retires the server's previous report. Those chunks wait in a queue level of their own. Keeping the old report alive, as
for a silent server, was rejected: its replicas would count, and a chunk with one replica left would wait too. A metadata server
that has never seen the disk, as after a power cut, still postpones all of them; otherwise each late mount would be copied at once.

The old rule had a leak: a chunk that had just been sealed was copied anyway. A test on real processes depended on it, and stalled
once the rule was exact. Only sealed replicas are therefore awaited, and `admin declare-dead` ends the wait.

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

## Two replicas of a chunk on one server

A server used to keep one replica per chunk, and deleted the other when a copy arrived or a disk returned with a second. While
that disk is offline the server reports no replica, so it is a target for copies, and the copy then superseded bytes that no other
server held. 100,000 seeds missed this; a review of the rules that delete found it. Four sequences are scripted in
`RecoveryDurabilityTest`: a prefix copy, a sealed copy, a disk that returns during the copy, and the rebalancer.

| option | result |
|---|---|
| Keep the longer of the two | It replaces a verified copy, which the leader has counted, by an unverified one |
| Exclude servers with an offline disk from risky copies | Built first, as three guards. Each fixed one sequence, and the last two sequences still lost the last flush |
| Refuse every copy while a disk is offline | Safe, but a cluster of three servers would repair nothing until an operator replaces the disk |
| Report one replica at a time, and reveal the next after a delete | The hidden one serves no read, and a repeated delete removes both |
| **Keep both, report both, and let the leader delete** | Chosen. The three guards are gone, and so is the rule that a copy must not replace an overlapping replica |

The displaced replica becomes a *duplicate*: the leader sees it as one more stale replica, and the rules for those apply. A server
deletes by itself only a replica without packets, or a sealed one beside an undamaged replica of the same extent. Otherwise a
returning disk in a small cluster would turn hundreds of thousands of sealed replicas into tracked ones.

A command in flight can meet another replica than the one that the leader judged. A delete therefore names that replica, and any
other only becomes a duplicate. A seal names the end that the leader saw, and does not cut a longer fenced replica.

The list of sources for a chunk is limited to nine. It was cut by distance from the chunk, so nine short replicas of hedged chunks
could hide the only long one. The sources that cover the most now come first.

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

The fault budget then lost two exclusions that P1 does not have. A failed sync counted as one of the two damaged servers, although
it destroys nothing that was synced. And a wiped server counted for the rest of the run, also after its replicas were repaired.
